package volease

import "github.com/jinhae-cloud/volease/internal/engine/lookup"

// watchReport assembles the result of one call of Watcher.Next. Only that call uses it.
type watchReport struct {
	answers []pendingAnswer
	// awaited has the entries whose outdated answer has not been replaced yet. The value is true if that answer
	// ran out although the caller was not slow, so that the report is due.
	awaited map[*watchEntry]bool
	// progressAt is when awaited last changed, or when answers was last refreshed.
	progressAt   Instant
	observations []Observation
}

func hasRunOut(answer lookup.Answer, now Instant) bool {
	return answer.Holder != "" && now >= answer.ValidUntil
}

// addAnswers returns the entries whose answer is outdated. The caller refreshes them. "Unknown" is
// never outdated: it names no former holder, and asking a dead one again would delay every report.
func (r *watchReport) addAnswers(answers []pendingAnswer, calledAt, now Instant) (outdated []*watchEntry) {
	for _, pending := range answers {
		entry := pending.entry
		_, isAwaited := r.awaited[entry]
		hasWaited := pending.answer.Holder != "" && calledAt.Sub(pending.receivedAt) > maxObservationAge
		switch {
		case entry.isRemoved.Load():
		case entry.reportIndex != 0:
			r.answers[entry.reportIndex-1] = pending
		case hasWaited, !isAwaited && hasRunOut(pending.answer, now):
			r.awaited[entry] = !hasWaited
			r.progressAt = now
			outdated = append(outdated, entry)
		default:
			if isAwaited {
				delete(r.awaited, entry)
				r.progressAt = now
			}
			r.appendAnswer(pending)
		}
	}
	return outdated
}

func (r *watchReport) appendAnswer(pending pendingAnswer) {
	r.answers = append(r.answers, pending)
	pending.entry.reportIndex = uint32(len(r.answers))
}

// checkProgress returns the entries to refresh because their answers wait for a silent holder. It
// returns none while awaited answers arrive, because more lookups would only delay those. A due entry becomes
// "unknown", because the engine counts its discarded answer as a report, and may give no other for two intervals.
func (r *watchReport) checkProgress(now Instant) (outdated []*watchEntry) {
	if len(r.awaited) == 0 || now.Sub(r.progressAt) < maxAnswerWait {
		return nil
	}
	for entry, isDue := range r.awaited {
		if isDue {
			r.appendAnswer(pendingAnswer{entry, lookup.Answer{AskedAt: r.progressAt}, now})
		}
		if isDue || entry.isRemoved.Load() {
			delete(r.awaited, entry)
		}
	}
	r.progressAt = now
	for _, pending := range r.answers {
		if pending.answer.Holder != "" {
			outdated = append(outdated, pending.entry)
		}
	}
	return outdated
}

// takeObservations empties the report. Entries that are still awaited belong to the next one.
func (r *watchReport) takeObservations(now Instant, unknownError error) []Observation {
	r.observations = r.observations[:0]
	for _, pending := range r.answers {
		pending.entry.reportIndex = 0
		if pending.entry.isRemoved.Load() {
			continue
		}
		observation := Observation{ID: pending.entry.id, Holder: convertAnswer(pending.answer, now), AskedAt: pending.answer.AskedAt}
		if observation.Holder.Server == "" {
			observation.Err = unknownError
		}
		r.observations = append(r.observations, observation)
	}
	r.answers = r.answers[:0]
	return r.observations
}
