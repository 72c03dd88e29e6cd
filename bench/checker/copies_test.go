package checker_test

import (
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

// setCopy records a copy whose data version and generation are both version.
func (f *fixture) setCopy(at float64, host history.HostID, version uint64, isSoleCopy bool) {
	f.RecordCopyState(history.CopyState{
		At: toTime(at), Host: host, Peer: serverA + serverB - host, DataVersion: version, Generation: []uint64{version, 0}, IsSoleCopy: isSoleCopy,
	})
}

func TestCopies(t *testing.T) {
	afterCrash := func(record func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.setCopy(-2, serverA, 1, false)
			f.setCopy(-2, serverB, 1, false)
			f.addCrash()
			record(f)
		}
	}
	runVerdictCases(t, []verdictCase{
		{"a stale copy is granted", listChecks(checker.NoStaleGrant), afterCrash(func(f *fixture) {
			f.setCopy(5, serverA, 2, true)
			f.addTerm(serverB, 21, 70)
		})},
		{"a resynchronized copy is granted", nil, afterCrash(func(f *fixture) {
			f.setCopy(5, serverA, 2, false)
			f.setCopy(6, serverB, 2, false)
			f.addTerm(serverB, 21, 70)
		})},
		{"a stale copy waits", nil, afterCrash(func(f *fixture) { f.setCopy(5, serverA, 2, true) })},
		{"a current copy waits with a knowing majority", listChecks(checker.GrantIn5s), afterCrash(func(*fixture) {})},
		{"a current copy waits without proof", nil, afterCrash(func(f *fixture) { f.restartAcceptor(13, acceptor0, acceptor1) })},
		{"both copies wait", listChecks(checker.GrantIn5s), afterCrash(func(f *fixture) {
			f.restartAcceptor(13, acceptor0, acceptor1)
			f.RecordStart(toTime(30), serverA, history.RoleServer)
		})},
		{"the sole copy waits", listChecks(checker.GrantIn5s), afterCrash(func(f *fixture) {
			f.restartAcceptor(13, acceptor0, acceptor1)
			f.setCopy(13, serverB, 2, true)
		})},
	})
}
