package history

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// The process makes no call at its end, as after kill -9.
func TestDecodedValidityEqualsSampledValidity(t *testing.T) {
	const origin, termDeadline, termCount = 1000, 1100, 3
	rapid.Check(t, func(t *rapid.T) {
		recorder := NewMemoryRecorder()
		recorder.SetManifest(Manifest{})
		recorder.MarkStart(origin)
		recorder.MarkEnd(termDeadline)
		liveness, deadline := recorder.BeginLiveness(0), int64(origin+5)
		liveness.SetDeadline(Instant{origin, origin}, deadline)
		var records [termCount]*ValidityRecord
		var validities [termCount]Validity
		var givenDeadlines [termCount]int64
		var expected [termCount][]bool
		for index := range records {
			_, records[index] = liveness.BeginTerm(origin, VolumeIndex(index), 1, termDeadline)
			validities[index].Limit = origin + 10
			records[index].SetValidity(Instant{origin, origin}, validities[index])
		}
		killedAt := rapid.Int64Range(origin+1, termDeadline).Draw(t, "killedAt")
		for now := int64(origin); now < termDeadline; now++ {
			drawInstant := func(label string) int64 { return now + rapid.Int64Range(-3, 12).Draw(t, label) }
			switch index := rapid.IntRange(0, 4*termCount).Draw(t, "index"); {
			case now == origin || now >= killedAt || index > termCount:
			case index == termCount:
				deadline = max(deadline, drawInstant("deadline"))
				liveness.SetDeadline(Instant{Time(now), now}, deadline)
			case records[index] == nil:
			case rapid.IntRange(0, 9).Draw(t, "closes") == 9:
				records[index].Close()
				records[index], validities[index] = nil, Validity{FixedUntil: validities[index].computeEnd(deadline)}
			default:
				validities[index] = Validity{drawInstant("fixedUntil"), drawInstant("limit")}
				records[index].SetValidity(Instant{Time(now), now}, validities[index])
			}
			for index, validity := range validities {
				givenDeadlines[index] = max(givenDeadlines[index], validity.FixedUntil, min(validity.Limit, deadline))
				expected[index] = append(expected[index], now < givenDeadlines[index])
			}
		}
		h, err := recorder.Snapshot()
		if err != nil {
			t.Fatal(err)
		}
		for index, term := range h.Terms {
			var actual []bool
			for now := range Time(termDeadline - origin) {
				actual = append(actual, now < term.End && !slices.ContainsFunc(h.Suspensions, func(s Suspension) bool {
					return s.Volume == term.Volume && s.Start <= now && now < s.End
				}))
			}
			if !slices.Equal(actual, expected[index]) || term.GetNominalEnd() != termDeadline-origin {
				t.Fatalf("term %+v with suspensions %v is valid at %v, expected %v", term, h.Suspensions, actual, expected[index])
			}
		}
	})
}
