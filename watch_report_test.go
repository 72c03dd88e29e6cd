package volease

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/lookup"
)

func TestReportDoesNotWaitForSilentHolderOfExpiredAnswer(t *testing.T) {
	const receivedAt, now = Instant(1e9), Instant(1e9 + 1000)
	report := watchReport{awaited: map[*watchEntry]bool{}}
	expired := pendingAnswer{&watchEntry{}, lookup.Answer{Holder: "a", ValidUntil: now}, receivedAt}
	unknown := pendingAnswer{&watchEntry{}, lookup.Answer{}, receivedAt}
	if outdated := report.addAnswers([]pendingAnswer{expired, unknown}, receivedAt, now); len(outdated) != 1 || len(report.awaited) != 1 {
		t.Fatalf("%d entries are refreshed and %d awaited, expected 1 each", len(outdated), len(report.awaited))
	}
	report.checkProgress(now.Add(maxAnswerWait))
	observations := report.takeObservations(now.Add(maxAnswerWait), ErrUnknown)
	if len(report.awaited) != 0 || len(observations) != 2 || observations[1].Holder.Server != "" {
		t.Errorf("%d entries are awaited with the observations %+v, expected 0 and two unknown", len(report.awaited), observations)
	}
}
