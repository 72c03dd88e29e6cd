package statuspage

import (
	"context"
	"crypto/rand"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// winnerSource is a Source whose acceptors all have a record of one server, which first renews it at renewedAt.
type winnerSource struct {
	surveySource
	renewedAt time.Time
}

func (s winnerSource) GetRecord(context.Context, placement.Acceptor, placement.VolumeID) (control.Record, error) {
	return control.Record{CanVote: true, Holder: "winner", TimeLeft: time.Second, IsUnrenewed: time.Now().Before(s.renewedAt)}, nil
}

// Bug 928.
func TestNewHolderWithoutCopiesAwaitsNoCopy(t *testing.T) {
	survey := buildSurvey(t)
	id, err := survey.Map.GenerateVolumeID("disk", []string{"east/p0/r0"}, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	for delay, expected := range map[time.Duration]string{survey.Map.Timing.RenewInterval: "winner holds the lease", time.Hour: "waits for the other copies"} {
		synctest.Test(t, func(t *testing.T) {
			view, err := NewHandler("acceptor", winnerSource{renewedAt: time.Now().Add(delay)}).buildVolumeView(t.Context(), survey, id.String())
			if err != nil || !strings.Contains(view.Explanation, expected) {
				t.Errorf("with a first renewal after %v, the view is %+v and the error is %v, expected %q", delay, view, err, expected)
			}
		})
	}
}
