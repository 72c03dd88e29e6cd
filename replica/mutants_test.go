package replica

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
)

// concurrentMutantCount limits the builds that compete with tests that have real deadlines.
const concurrentMutantCount = 6

var stepMutants = []struct{ name, file, old, replacement, test string }{
	{"an advance stores no union", "replica_set.go", "sortMembers(s.Members, target), Anon", "target, Anon", "Model"},
	{"a member need not answer", "replica_set.go", "!hasAnswered && id != own", "!hasAnswered && false", "Model"},
	{"a replaced copy confirms a migrated one", "replica_set.go", "answer.hasAtLeast(s.Anonymous.MinGeneration)", "answer.HasGeneration", "Model"},
	{"a read does not advance", "term.go", "t.commitRequest(ctx, extent, t.mirrors.canAnswerRead)", "t.waitForValidity(ctx)", "ReadOfInterruptedWrite"},
	{"a missed write does not advance", "term.go", "s.hasServedData = false", "", "MissedWriteMakes"},
	{"a marked region counts as equal", "term.go", "t.mirrors.recordRead(extent)", "", "ReadOfInterruptedWrite"},
	{"a read overtakes a write", "term.go", "err := t.writes.waitForWrites(ctx)", "err := error(nil)", "ReadWaitsFor"},
	{"a failed local write keeps the lease", "disk.go", "&err)\n\t\tt.yield()", "&err)", "FailedLocalWrite"},
	{"an advance is not published", "advance.go", "t.publishSet(ctx, stored.replicaSet)", "ctx.Err()", "FirstWriteOfRestartedSoleCopy"},
	{"a copy becomes stale without a reply of the cell", "advance.go", "t.lease.RepublishGeneration(ctx)", "ctx.Err()", "PrimaryThatOnlyTransmits"},
	{"an ended term changes the state", "validity.go", "return err\n\t\t}\n\t\tchange(s)", "}\nchange(s)", "StaleCopyWins"},
	{"a suspended term changes the state", "validity.go", "err := t.checkValidity(); err != nil {", "err := t.checkHeld(); err != nil {", "SuspendedTermChangesNoState"},
	{"a failed write leaves the session open", "mirror.go", "m.fail(err)", "", "WriteLostDuring"},
	{"a write may miss a joining copy", "mirror.go", "s.required.Members = sortMembers(s.required.Members, a.target)", "", "WriteThatMissesJoining"},
	{"a mirrored write does not advance", "mirror.go", "s.startCount++", "", "FirstWriteOfEachSession"},
	{"a restarted sole copy does not advance", "mirror.go", " startCount: 1,", "", "FirstWriteOfRestartedSoleCopy"},
	{"a write is not marked", "intent.go", "if c.recentWrites.addWrite(w)", "if true", "RestartedSoleCopyRepairs"},
	{"a checkpoint clears all marks", "intent.go", "added.Changed = c.recentWrites.getBitmap()", "", "CheckpointKeepsMarks"},
	{"a checkpoint is never synced", "state.go", "previousMode == syncNow && ", "", "UpdateAfterCheckpointSyncsIt"},
	{"a rebuild is not stored", "secondary.go", " || r.IsRebuild && !r.MayBeComplete,", ",", "PromoteRefusesIncomplete"},
	{"a deferred rebuild is not stored", "secondary.go", "Store(r.MayBeComplete)", "Store(false)", "PromoteRefusesPartly"},
	{"a primary ignores a witness", "resynchronize.go", "err := t.checkOwnCounter(m.report)", "err := error(nil)", "RolledBackCopyYields"},
	{"a primary ignores a later write", "resynchronize.go", "if t.mayLackAcknowledgedWrite(m)", "if false", "SnapshotDuringLastWriteHandsOver"},
	{"two first copies suffice", "first_copies.go", "if len(silentPeers) > 0", "if false", "FirstTermWaitsForEveryPeer"},
	{"first copies do not learn their number", "secondary.go", "raiseFirstCopyCount(r.FirstCopyCount)", "raiseFirstCopyCount(0)", "TwoOfThreeFirstCopies"},
	{"a copied directory keeps its ID", "origin.go", "s.BirthID != birthID {", "false {", "SourceOfMoveCannot"},
	{"a copied directory competes", "candidacy.go", "if stored.isCopied() && ", "if false && ", "TargetOfMoveWaits"},
	{"a restored directory confirms", "origin.go", "if s.IsMoved {", "if true {", "RestoredDirectoryConfirms"},
	{"a restored sole copy confirms itself", "origin.go", "s.isCopied() && !s.IsMoved }", "false }", "RestoredSoleCopyWaits"},
	{"a diverged copy is overwritten", "resynchronize.go", "if t.hasDiverged(m.report)", "if false", "ReturningTargetKeeps"},
	{"a skipped write is overwritten", "resynchronize.go", "set.hasSkippedWrite(acknowledged) || ", "", "ReturningCopyKeepsWrites"},
	{"a primary syncs no write", "disk.go", "syncBegun(w.Position)", "syncBegun(position{Token: w.Position.Token, Sequence: 1})", "PowerLossDuringAcknowledgment"},
	{"a secondary syncs no write", "secondary.go", "c.counter.syncBegun(begun)\n\t})\n}\n\n// ApplyPartial", "nil\n})\n}\n\n// ApplyPartial", "PowerLossDuringAcknowledgment"},
	{"a resynchronization is not synced", "secondary.go", "if c.host.log != nil && ", "if ", "LastWriteSurvives"},
	{"a state precedes a complete counter", "secondary.go", " && c.counter.isComplete.Load()", "", "LastWriteSurvives"},
	{"an unchanged state needs no sync", "secondary.go", "c.counter.syncBegun(begun)\n\t})\n}\n\n// syncCounter", "nil\n})\n}\n\n// syncCounter", "UpdateSyncsCounterOnce"},
	{"an earlier term completes a counter", "secondary.go", "if u.Begun.Token == session.Token", "if true", "PositionOfEarlierTerm"},
	{"an advance completes no counter", "advance.go", "c.syncCounterBeforeState(begun)", "nil", "AdvanceCompletes"},
	{"a failed sync completes a counter", "counter.go", "f.isComplete.Store(wasComplete)", "_ = wasComplete", "FailedSyncCompletesNoCounter"},
	{"any block has the inherited write", "counter.go", " && record.Value.Begun.Token == value.Begun.Token", "", "LastWriteSurvives"},
	{"the third block completes a counter", "counter.go", "if !hasTrailer && offset == latestCounterOffset", "if false", "EarlierReleaseLeaves"},
	{"an update syncs the counter twice", "counter.go", "f.syncedBegun.raiseTo(value.Begun)", "", "UpdateSyncsCounterOnce"},
	{"a restart forgets the inherited write", "counter.go", "decodeFixedSize(payload[recordSize+1:], &value.inherited)", "", "DivergenceCheckIsExact"},
	{"a counter is incomplete before a write", "counter.go", "if !f.syncedBegun.", "if begun.Sequence == 0 || !f.syncedBegun.", "DivergenceCheckIsExact"},
	{"a write carries no inherited write", "secondary.go", "w.Inherited)", "position{})", "MirroredWriteStoresInherited"},
	{"an update carries no inherited write", "secondary.go", "u.Inherited)", "position{})", "SecondaryKeepsInherited"},
	{"one block has the last write", "counter.go", "_ = f.writeRecord(begunCounterOffset, value)", "", "OutdatedCounterBlock"},
	{"only an advance reveals a skipped write", "resynchronize.go", ".addLastWrite(t.inheritedWrite), r", ".replicaSet, r", "SkippedWriteIsDetected"},
	{"a promotion keeps the last writes", "candidacy.go", "s.History, s.LastSequences = nil, nil", "s.History = nil", "PromotedRollback"},
	{"every counter is complete", "counter.go", "if !f.isComplete.Load()", "if false", "ReturningCopyIsResynchronized"},
	{"a primary syncs no acknowledgment", "term.go", "counter.syncAcknowledged(acknowledged)", "nil", "ReturningCopyKeepsLastWrite"},
	{"a secondary syncs no acknowledgment", "secondary.go", "syncAcknowledged(u.Acknowledged)", "raiseTo(writeCounter{Acknowledged: u.Acknowledged})", "ReturningCopyKeepsLastWrite"},
	{"a member may miss an acknowledgment", "term.go", "t.advanceUntil(ctx, t.mirrors.canAcknowledgeWrite)", "ctx.Err()", "MemberWithoutAcknowledgment"},
	{"an ended session needs no acknowledgment", "mirror.go", "return !m.state.hasServedData })", "return !m.state.hasServedData || m.ctx.Err() != nil })", "MemberWithoutAcknowledgment"},
	{"an ended term needs an acknowledgment", "term.go", "isWritingLocally); t.checkHeld() == nil", "isWritingLocally); true", "EndOfTermDuringAcknowledgment"},
	{"a secondary forgets the server of a member", "secondary.go", "s.hasExactly(sortMembers(answeredIDs))", "len(answeredIDs) > 0", "SecondaryForgetsRemovedPeer"},
	{"writes are acknowledged in any order", "term.go", "waitUpTo(ctx, w.Position.Sequence)", "waitUpTo(ctx, 0)", "SnapshotDuringConcurrent"},
	{"a secondary counts a write after a gap", "pending_writes.go", "if w.Finished == (position{})", "if true", "SnapshotDuringConcurrent"},
	{"a report reveals no restart", "candidacy.go", "recordAnswer(answer.Incarnation)", "recordProgress()", "LatePing"},
	{"a restart ends the first attempt", "link.go", "context.Cause(m.alive), errServerRestarted", "context.Cause(m.alive), errSlowPeer", "TermAfterRestartOfPeer"},
	{"served blocks are repaired", "repair.go", "b.blocks.overlapsExtent(extent)", "false", "RepairIsRefusedForServedBlocks"},
	{"any generation repairs", "repair.go", "set.hasAtLeast(b.base) && ", "", "RepairIsRefusedFromEmptyCopy"},
	{"a snapshot repairs", "repair.go", " && !begun.isBefore(b.acknowledged)", "", "RepairIsRefusedFromSnapshot"},
	{"a read overtakes a repair", "term.go", "t.repairCount.Load() != repairCount", "false", "ReadIsRepeatedAfter"},
	{"sessions do not end", "fence.go", " || session.ID != f.sessionID", "", "SessionEnds"},
}

func TestRemovingStepFailsTest(t *testing.T) {
	var mutants []mutation.Mutant
	for _, m := range stepMutants {
		mutants = append(mutants, mutation.Mutant{
			Name: m.name, Edits: []mutation.Edit{{File: "replica/" + m.file, Old: m.old, New: m.replacement}}, Package: "replica", Tests: "^Test" + m.test,
		})
	}
	for group := range slices.Chunk(mutants, concurrentMutantCount) {
		t.Run("group", func(t *testing.T) { mutation.Run(t, group) })
	}
}
