package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// maxCheckedServers bounds the server names whose standbys one KindCheckStandby asks.
	maxCheckedServers = 4
	// maxStandbyQuestions bounds the questions that are kept. Further checks time out.
	maxStandbyQuestions = 1 << 20
)

// standbyQuestion is a holder's question whether one standby can acquire.
type standbyQuestion struct {
	holder, standby *session
	record          recordID
	// handle and nonce are those of the holder's request.
	handle  uint32
	nonce   uint64
	askedAt clock.Instant
	// isBroadcast tells that the request had wire.FlagAll, so its first member was late.
	isBroadcast bool
	// isFallback tells that the request has also caused a question to a preceding standby.
	isFallback bool
}

// standbyChecker asks standbys on behalf of holders (S8). One datagram serves all holders that wait for the
// same server, where asking directly would cost a drain or a fail-back one for each pair of servers.
type standbyChecker struct {
	table                  *table
	waiters                *waiterTable
	pingQueue, answerQueue *channel.SendQueue
	// lastTurnQueue has the questions from maxSpacedTurn on. It overdraws the window, which crashed waiters could fill.
	lastTurnQueue *channel.SendQueue
	// questions is in order of arrival. firstID is the ID of the first, and the others follow.
	questions []standbyQuestion
	firstID   uint32
}

func (c *standbyChecker) find(id uint32) *standbyQuestion {
	if index := id - c.firstID; int(index) < len(c.questions) {
		return &c.questions[index]
	}
	return nil
}

// isBroadcast implements channel.SendQueue.IsExpiring for a question's ID.
func (c *standbyChecker) isBroadcast(id uint32) bool {
	question := c.find(id)
	return question != nil && question.isBroadcast
}

func (c *standbyChecker) ask(question standbyQuestion, turn int) {
	for len(c.questions) > 0 && question.askedAt.Sub(c.questions[0].askedAt) > timing.MaxBacklogWait {
		c.questions = c.questions[1:]
		c.firstID++
	}
	if len(c.questions) < maxStandbyQuestions {
		sendQueue := c.pingQueue
		if turn >= maxSpacedTurn {
			sendQueue = c.lastTurnQueue
		}
		sendQueue.Mark(question.standby.peer, c.firstID+uint32(len(c.questions)))
		c.questions = append(c.questions, question)
	}
}

// findWaiter returns the standby's waiter, or 0.
func (c *standbyChecker) findWaiter(question *standbyQuestion) waiterID {
	stored := c.table.get(question.record)
	if stored == nil || !question.standby.isOpen() {
		return 0
	}
	if id := c.waiters.find(stored, question.standby); id != 0 && c.waiters.get(id).kind != waiterStale {
		return id
	}
	return 0
}

// encodePing implements channel.Encoder for a question's ID.
func (c *standbyChecker) encodePing(_ clock.Instant, _ *channel.Peer, id uint32, batch *wire.Batch) {
	question := c.find(id)
	if question == nil {
		return
	}
	if waiterID := c.findWaiter(question); waiterID != 0 {
		w := c.waiters.get(waiterID)
		batch.Append(&wire.Entry{Kind: wire.KindPing, Handle: w.handle, Counter: w.counter, Value: uint64(id)})
	}
}

func (c *standbyChecker) handleConfirmation(standby *session, id uint32) {
	if question := c.find(id); question != nil && question.standby == standby && question.holder.isOpen() {
		c.answerQueue.Mark(question.holder.peer, id)
	}
}

// encodeAnswer implements channel.Encoder for a question's ID.
func (c *standbyChecker) encodeAnswer(_ clock.Instant, _ *channel.Peer, id uint32, batch *wire.Batch) {
	question := c.find(id)
	if question == nil {
		return
	}
	answer := wire.Entry{Kind: wire.KindNoStandby, Handle: question.handle, Counter: question.nonce, Value: uint64(question.standby.getNode())}
	// A withdrawal may have arrived since the confirmation.
	if c.findWaiter(question) != 0 {
		answer.Kind, answer.Flags = wire.KindStandby, wire.FlagFallback.If(question.isFallback)
	}
	batch.Append(&answer)
}

// handleCheckStandby asks the first live standby of a holder's volume, or those of the first few servers. A server in
// a crash loop has many, which count as live until they have missed a heartbeat.
func (e *Engine) handleCheckStandby(now clock.Instant, request *wire.Entry) {
	isBroadcast := request.Flags.Has(wire.FlagAll)
	e.store.load(&request.Key, &e.record)
	askedCount, askedNames := 0, make([]string, 0, maxCheckedServers)
	for _, candidate := range e.promiser.sortWaiters(now, &e.record, &vacancy{}) {
		s := e.waiters.getSession(candidate.id)
		isSelected := len(request.Data) == 0 || string(request.Data) == s.name
		if !isSelected || s == e.sender || candidate.tier == tierSilent {
			continue
		}
		if !slices.Contains(askedNames, s.name) {
			if len(askedNames) == maxCheckedServers {
				continue
			}
			askedNames = append(askedNames, s.name)
		}
		e.checker.ask(standbyQuestion{
			holder: e.sender, standby: s, record: e.record.id, handle: request.Handle, nonce: request.Counter, askedAt: now,
			isBroadcast: isBroadcast, isFallback: askedCount > 0,
		}, askedCount)
		if askedCount++; !isBroadcast {
			break
		}
	}
	if askedCount == 0 {
		e.reply.Append(&wire.Entry{Kind: wire.KindNoStandby, Handle: request.Handle, Counter: request.Counter})
	}
}

// handleCheckVote tells a standby that its propose in the configuration of request would get a vote.
func (e *Engine) handleCheckVote(now clock.Instant, request *wire.Entry) {
	if e.voter.findRefusal(now, request) == 0 {
		e.reply.Append(&wire.Entry{Kind: wire.KindCanVote, Cell: request.Cell, Epoch: request.Epoch})
	}
}
