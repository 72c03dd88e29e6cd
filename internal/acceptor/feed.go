package acceptor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// feed holds the finished rounds of one relay incarnation: this acceptor's, or one that it forwards.
type feed struct {
	// ref.Round is the latest finished round.
	ref wire.RelayRef
	// startedAt is no later than the start of that round.
	startedAt clock.Instant
	// minTimeLeft is what every term had left when its holder vouched.
	minTimeLeft time.Duration
	// vouches is that round's report without a log, or nil before the first round.
	vouches wire.Report
	// logs holds the retractions of the latest rounds by round number, complete from oldestRound.
	logs        [wire.RelayLogRounds]wire.AddressedLog
	oldestRound uint64
	// isUnsent is set until the subscribers' reports on that round begin.
	isUnsent bool
}

// publish records a finished round. log has the retractions of the rounds from firstRound to round.
func (f *feed) publish(firstRound, round uint64, startedAt clock.Instant, vouches wire.Report, log wire.AddressedLog) {
	if firstRound > f.ref.Round+1 {
		f.oldestRound = firstRound
	}
	for age := range min(round-f.ref.Round, wire.RelayLogRounds) {
		f.logs[(round-age)%wire.RelayLogRounds] = nil
	}
	f.logs[round%wire.RelayLogRounds] = log
	f.ref.Round, f.startedAt, f.vouches, f.isUnsent = round, startedAt, vouches, true
}

// buildReport fills the empty report with the latest round and the retractions for s since firstRound. It
// stays empty if those are no longer kept, or if the report would be too long.
func (f *feed) buildReport(report wire.Report, firstRound uint64, s *subscriber) wire.Report {
	if firstRound < f.oldestRound || f.ref.Round-firstRound >= wire.RelayLogRounds {
		return report
	}
	report = append(report, f.vouches...)
	for round := firstRound; round <= f.ref.Round; round++ {
		if log := f.logs[round%wire.RelayLogRounds]; s.isRelay {
			report = append(report, log...)
		} else {
			report = log.AppendFiltered(report, wire.ComputeAudience(s.node))
		}
	}
	if len(report) > wire.GetMaxReportParts(s.isRelay)*wire.MaxDataSize {
		return report[:0]
	}
	return report
}
