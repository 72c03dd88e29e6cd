package statuspage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const markup = `"><img\src=x><img>`

// surveySource is a Source whose acceptors have no records.
type surveySource func() (control.Survey, error)

func (s surveySource) Survey(context.Context) (control.Survey, error) { return s() }

func (surveySource) GetRecord(context.Context, placement.Acceptor, placement.VolumeID) (control.Record, error) {
	return control.Record{CanVote: true}, nil
}

// buildSurvey returns ready acceptors, two per rack, in 12 pods of 11 racks.
func buildSurvey(t *testing.T) control.Survey {
	t.Helper()
	var topology placement.Topology
	for index := range 12 * 11 * 2 {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name:     fmt.Sprintf("acceptor-%d", index),
			Address:  netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(index >> 8), byte(index)}), 7400),
			Location: fmt.Sprintf("east/p%d/r%d", index/22, index%22/2),
		})
	}
	topology.Acceptors[0].Name = markup
	m, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	survey := control.Survey{Map: m}
	for _, member := range m.Acceptors {
		survey.Statuses = append(survey.Statuses, control.Result[control.Status]{Value: control.Status{
			ID: member.ID, State: control.StateReady, MapVersion: m.Version, MinRenewalMargin: 6900 * time.Millisecond,
		}})
	}
	return survey
}

func editStatuses(survey control.Survey, locationPrefix string, edit func(*control.Result[control.Status])) {
	for index, member := range survey.Map.Acceptors {
		if strings.HasPrefix(member.Location, locationPrefix) {
			edit(&survey.Statuses[index])
		}
	}
}

func makeUnreachable(status *control.Result[control.Status]) {
	*status = control.Result[control.Status]{Err: errors.New("connection refused")}
}

func TestVerdictFollowsWorstCondition(t *testing.T) {
	for failedLocation, expected := range map[string]severity{"west": severityOK, "east/p0/r0": severityWarning, "east/p0/": severityError} {
		survey := buildSurvey(t)
		editStatuses(survey, failedLocation, makeUnreachable)
		if verdict := buildClusterView(survey).Verdicts[0]; verdict.Severity != expected {
			t.Errorf("with %s unreachable, the verdict is %v (%s), expected %v", failedLocation, verdict.Severity, verdict.Text, expected)
		}
	}
}

func TestLowRenewalMarginIsWarning(t *testing.T) {
	survey := buildSurvey(t)
	survey.Statuses[0].Value.MinRenewalMargin = survey.Map.Timing.RenewInterval - 1
	if verdict := buildClusterView(survey).Verdicts[0]; verdict.Severity != severityWarning {
		t.Errorf("the verdict is %v (%s), expected a warning", verdict.Severity, verdict.Text)
	}
}

func TestVerdictStatesAgeOfInventoryCheck(t *testing.T) {
	survey := buildSurvey(t)
	survey.Statuses[0].Value.InventoryCheck = &control.InventoryCheck{
		InventorySummary: control.InventorySummary{VolumeCount: 2, WithoutPrimaryCount: 1}, Age: 70 * time.Second,
	}
	const expected = "1 of 2 volumes have no primary, as of 1 min 10 s ago"
	if verdict := buildClusterView(survey).Verdicts[0]; verdict.Text != expected {
		t.Errorf("the verdict is %q, expected %q", verdict.Text, expected)
	}
}

func TestLargeClusterInBrowser(t *testing.T) {
	survey := buildSurvey(t)
	editStatuses(survey, "east/p0/", makeUnreachable)
	editStatuses(survey, "east/p3/r2", func(status *control.Result[control.Status]) {
		status.Value.State, status.Value.RestartWaitLeft, status.Value.MinRenewalMargin = control.StateRestartWait, 7*time.Second, 0
	})
	editStatuses(survey, "east/p5/r7", func(status *control.Result[control.Status]) { status.Value.MinRenewalMargin = 800 * time.Millisecond })
	survey.Fleet.Servers = []control.Server{{Name: markup, SilentFor: 90 * time.Second, FleetCounts: control.FleetCounts{LeaseCount: 1200}}}
	survey.Statuses[100].Value.Uptime = 50 * time.Hour
	server := httptest.NewServer(NewHandler(markup, surveySource(func() (control.Survey, error) { return survey, nil })))
	defer server.Close()

	page := testenv.RenderPage(t, server.URL)
	failedCellCount := survey.Map.Homes[slices.IndexFunc(survey.Map.Homes, func(home placement.Home) bool {
		return slices.Equal(home.Pods, []string{"east/p0"})
	})].CellCount
	for selector, expected := range map[string][]string{
		"img":            nil,
		"title":          {"volease · " + markup},
		".rack.warning":  {"r2 –"},
		".muted.warning": {"800 ms"},
		".figure.error":  {fmt.Sprintf("%d / %d cells without a majority", failedCellCount, len(survey.Map.Cells))},
		".status.error":  slices.Repeat([]string{"no majority"}, maxCellRows),
		".verdict.ok":    nil,
	} {
		if difference := cmp.Diff(expected, page.FindTexts(selector)); difference != "" {
			t.Errorf("%s (-expected +actual):\n%s", selector, difference)
		}
	}
	for selector, expected := range map[string]string{
		".figure.warning": "2 in restart wait, up to 7.00 s left",
		".server":         markup + " 1,200 0 1 min 30 s ago",
		".uptime":         survey.Map.Acceptors[100].Name + " 2 d 2 h",
		".unready":        markup + " east/p0/r0 127.1.0.0:7400 unreachable: connection refused",
		".home":           fmt.Sprintf("east/p0 %d cells, %[1]d without a majority", failedCellCount),
	} {
		if texts := page.FindTexts(selector); !slices.Contains(texts, expected) {
			t.Errorf("%s = %q, expected to contain %q", selector, texts, expected)
		}
	}
	if racks := page.FindTexts(".rack.error"); len(racks) != 11 || racks[10] != "r10 –" {
		t.Errorf("unreachable racks = %q, expected r0 to r10 in numeric order", racks)
	}
	if page.CountPixels(0xc62f2f) == 0 {
		t.Error("the screenshot does not contain the error color")
	}
}

func TestSearchRefusesInvalidVolumeID(t *testing.T) {
	handler := NewHandler("a", surveySource(func() (control.Survey, error) { return buildSurvey(t), nil }))
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/?volume="+url.QueryEscape(markup), nil))
	if body := response.Body.String(); response.Code != http.StatusBadRequest || strings.Contains(body, "<img") {
		t.Errorf("status = %d, expected 400 with the query escaped:\n%s", response.Code, body)
	}
}

func TestRequestsShareOneSurvey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		surveyCount := 0
		handler := NewHandler("a", surveySource(func() (control.Survey, error) {
			surveyCount++
			return control.Survey{}, errors.New("no map")
		}))
		for expected := 1; expected <= 2; expected++ {
			var requests sync.WaitGroup
			for range 50 {
				requests.Go(func() {
					response := httptest.NewRecorder()
					handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
					if response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), "no map") {
						t.Errorf("status = %d, expected 503 with the survey's error", response.Code)
					}
				})
			}
			requests.Wait()
			if surveyCount != expected {
				t.Errorf("survey count = %d, expected %d", surveyCount, expected)
			}
			time.Sleep(cacheDuration) // synctest's clock is simulated.
		}
	})
}
