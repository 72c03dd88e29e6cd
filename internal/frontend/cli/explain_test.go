package cli

import (
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/observability/diagnosis"
)

// The server wins after the first lookup, and has not renewed yet.
func TestExplainRepeatsLookupForNewHolder(t *testing.T) {
	member := diagnosis.Member{Record: control.Record{Holder: "winner", Token: 1, IsUnrenewed: true}}
	member.Status.ID = 1
	var answer volease.Holder
	lookUp := func() (volease.Holder, error) {
		previous := answer
		answer.Server = "winner"
		return previous, nil
	}
	holder, _, _, err := observeVolume(t.Context(), placement.Cell{Members: []placement.MemberID{1}}, 0, lookUp, func() []diagnosis.Member { return []diagnosis.Member{member} })
	if err != nil || holder.Server != "winner" {
		t.Errorf("observeVolume returned the holder %q and the error %v, expected winner", holder.Server, err)
	}
}
