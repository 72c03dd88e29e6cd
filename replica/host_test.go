package replica

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// Bug 452.
func TestSlowSecondaryDelaysOneWrite(t *testing.T) {
	runPairTest(t, func(t *testing.T, a, b *testServer) {
		term := a.waitForCompleteTerm()
		var slowWriteCount atomic.Int32
		b.interceptCalls(func(ctx context.Context, r request, handle func() error) error {
			if r.Method != methodWrite {
				return handle()
			}
			slowWriteCount.Add(1)
			<-ctx.Done()
			return ctx.Err()
		})
		for startTime := time.Now(); time.Since(startTime) < 6*a.hostConfig.PeerTimeout; time.Sleep(5 * time.Millisecond) {
			term.requireWrite(0, 1)
		}
		requireEqual(t, "the number of writes that waited for the secondary", slowWriteCount.Load(), 1)
		b.interceptCalls(nil)
		term.waitForPeers()
	})
}

// createPairWithLongTimeouts is for tests that schedule calls in quarters of the peer timeout, which must exceed the host's delays.
func createPairWithLongTimeouts(t *testing.T) (a, b *testServer) {
	t.Helper()
	const factor = 4
	a, b = createPair(t, modeLog)
	a.stopProcess()
	a.hostConfig.PeerTimeout, a.hostConfig.DiskTimeout = factor*a.hostConfig.PeerTimeout, factor*DefaultDiskTimeout
	a.openCopy()
	return a, b
}

func TestSecondaryAsSlowAsPrimaryStaysCurrent(t *testing.T) {
	a, b := createPairWithLongTimeouts(t)
	term, localWriteDone := a.waitForCompleteTerm(), make(chan struct{})
	b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		if r.Method == methodWrite {
			<-localWriteDone
		}
		return handle()
	})
	requireError(t, term.writeBlockWith(0, 0, func() error {
		time.Sleep(2 * a.hostConfig.PeerTimeout)
		close(localWriteDone)
		return nil
	}), nil)
	a.requireMembers(a, b)
}

// The queue of the server is as long as two peer timeouts, and one volume of it hangs.
func TestSecondariesBehindMovingQueueStayCurrent(t *testing.T) {
	const volumeCount = 8
	a, b := createPairWithLongTimeouts(t)
	terms := addVolumes(a, b, volumeCount, func(context.Context, Session, []Extent) error { return nil })
	var writers errgroup.Group
	for _, term := range terms {
		requireError(t, term.WaitForPeers(t.Context()), nil)
	}
	for index, term := range terms {
		session, err := term.OpenSession()
		requireError(t, err, nil)
		writers.Go(func() error {
			return term.Write(t.Context(), session, Extent{}, doNothing, func(ctx context.Context, session Session) error {
				if index == 0 {
					return waitForClose(ctx, nil)
				}
				sleep(ctx, a.hostConfig.PeerTimeout*time.Duration(index+1)/4)
				return cmp.Or(ctx.Err(), b.getCopy().host.findCopy(term.owner.volume).ApplyWrite(session, doNothing))
			})
		})
	}
	requireError(t, writers.Wait(), nil)
	for index, term := range terms {
		requireEqual(t, fmt.Sprint("isSoleCopy of volume ", index), term.owner.state.getSnapshot().isSoleCopy(), index == 0)
	}
}

// Bug 457.
func TestFailingResynchronizationBacksOffAndIsLogged(t *testing.T) {
	a, b := createPair(t, modeLog)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireError(t, err, nil)
	defer logFile.Close()
	a.stopProcess()
	a.hostConfig.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	term := a.waitForCompleteTerm()
	b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		if r.Method == methodWrite {
			return syscall.ENOSPC
		}
		return handle()
	})
	startTime := time.Now()
	term.requireWrite(0, 1)
	a.waitUntil("the third resynchronization has begun", func() bool { return a.resynchronizationCount.Load() >= 3 })
	if elapsed, expected := time.Since(startTime), 3*a.hostConfig.PeerTimeout; elapsed < expected {
		t.Errorf("the third resynchronization began after %s, expected at least %s", elapsed, expected)
	}
	status := a.getCopy().GetStatus()
	a.stopProcess()
	log, err := os.ReadFile(logFile.Name())
	requireError(t, err, nil)
	if cause := "resynchronize: " + syscall.ENOSPC.Error(); !status.IsDegraded || status.Peers[0].Error != cause || !strings.Contains(string(log), cause) {
		t.Errorf("expected a degraded volume and %q in the status %+v and the log:\n%s", cause, status, log)
	}
}

// addVolumes runs volumeCount more volumes on the hosts of a and b, with a as their primary.
func addVolumes(a, b *testServer, volumeCount int, resynchronize func(context.Context, Session, []Extent) error) (terms []*Term) {
	t := a.t
	var primaries []*Copy
	for index := range volumeCount {
		id := a.cluster.GenerateVolumeID(fmt.Sprint("volume-", index))
		var copies []*Copy
		for _, s := range []*testServer{a, b} {
			c, err := s.getCopy().host.OpenCopy(CopyConfig{Volume: id, Directory: t.TempDir(), Peers: s.peers, Resynchronize: resynchronize})
			requireError(t, err, nil)
			requireError(t, c.Initialize(), nil)
			copies = append(copies, c)
		}
		primaries = append(primaries, copies[0])
	}
	var runs sync.WaitGroup
	t.Cleanup(runs.Wait)
	for _, c := range primaries {
		runs.Go(func() {
			_ = c.Run(t.Context(), func(ctx context.Context, _ *Term) error { return waitForClose(ctx, nil) })
		})
		a.waitUntil("the copy is primary", func() bool { return c.getHeldTerm() != nil })
		terms = append(terms, c.term.Load())
	}
	return terms
}

func countPeerStates(h *Host, state PeerState) (count int) {
	for _, status := range h.ListStatuses() {
		if slices.ContainsFunc(status.Peers, func(p PeerStatus) bool { return p.State == state }) {
			count++
		}
	}
	return count
}

func TestHostLimitsResynchronizationsAndSharesFailureDetector(t *testing.T) {
	const volumeCount = DefaultMaxResynchronizations + 3
	a, b := createPair(t, modeLog)
	host, mayFinish := a.getCopy().host, make(chan struct{})
	var callCount atomic.Int32
	terms := addVolumes(a, b, volumeCount, func(ctx context.Context, _ Session, _ []Extent) error {
		callCount.Add(1)
		return waitForClose(ctx, mayFinish)
	})
	a.waitUntil("three volumes wait for a slot", func() bool {
		return countPeerStates(host, PeerQueued) == 3 && callCount.Load() == DefaultMaxResynchronizations
	})
	requireEqual(t, "CountDegradedVolumes", host.CountDegradedVolumes(), volumeCount)
	close(mayFinish)
	for _, term := range terms {
		requireError(t, term.WaitForPeers(t.Context()), nil)
	}
	requireEqual(t, "CountDegradedVolumes", host.CountDegradedVolumes(), 0)

	var pingCount, otherCallCount atomic.Int32
	b.interceptCalls(func(ctx context.Context, r request, _ func() error) error {
		map[bool]*atomic.Int32{true: &pingCount, false: &otherCallCount}[r.Method == methodPing].Add(1)
		return waitForClose(ctx, nil)
	})
	a.waitUntil("all idle volumes are degraded", func() bool { return host.CountDegradedVolumes() == volumeCount && pingCount.Load() >= 2 })
	otherCallCount.Store(0)
	a.waitUntil("the detector has tried twice more", func() bool { return pingCount.Load() >= 4 })
	requireEqual(t, "the number of other calls to the hung server", otherCallCount.Load(), 0)
	b.interceptCalls(nil)
	a.waitUntil("no volume is degraded", func() bool { return host.CountDegradedVolumes() == 0 })
	requireEqual(t, "the number of resynchronizations", callCount.Load(), volumeCount)
}

func TestStateLogSharesCommits(t *testing.T) {
	const valueCount = 500
	path := filepath.Join(t.TempDir(), "state")
	log, err := openStateLog(path)
	requireError(t, err, nil)
	_, err = openStateLog(path)
	requireErrorText(t, err, path)
	firstSequence := log.file.header.Sequence
	var writers errgroup.Group
	log.commitMutex.Lock() // A commit is in progress.
	for index := range valueCount {
		writers.Go(func() error { return log.storeValue(fmt.Sprint(index), index, commitAtOnce) })
	}
	(&testVolume{t: t}).waitUntil("all values wait", func() bool {
		log.batchMutex.Lock()
		defer log.batchMutex.Unlock()
		return log.batch != nil && len(log.batch.values) == valueCount
	})
	log.commitMutex.Unlock()
	requireError(t, writers.Wait(), nil)
	requireEqual(t, "the number of commits", log.file.header.Sequence-firstSequence, 1)
	requireError(t, log.close(), nil)
	requireErrorText(t, log.storeValue("0", 1, commitAtOnce), path)

	log, err = openStateLog(path)
	requireError(t, err, nil)
	defer func() { requireError(t, log.close(), nil) }()
	for index := range valueCount {
		value := -1
		requireError(t, log.loadValue(fmt.Sprint(index), &value), nil)
		requireEqual(t, "the stored value", value, index)
	}
}

func TestHostRefusesInvalidInput(t *testing.T) {
	a, _ := createPair(t, modeLog)
	term, c := a.waitForCompleteTerm(), a.getCopy()
	for _, peers := range [][]string{{""}, {"b", "b"}, {"b", "c", "d", "e"}} {
		requireErrorText(t, c.SetPeers(peers...), "peers")
	}
	_, err := OpenHost(HostConfig{Client: a.hostConfig.Client, Call: c.host.config.Call, DiskTimeout: -1})
	requireErrorText(t, err, "DiskTimeout -1ns")
	config := c.config
	config.Directory = t.TempDir()
	_, err = c.host.OpenCopy(config)
	requireErrorText(t, err, "already has a copy")
	for message, expected := range map[string]string{
		"":             "decode",
		`{"format":2}`: "format 2",
		string(encodeMessage(request{Method: methodGetReport, Volume: "other"})):                            "no copy",
		string(encodeMessage(request{Method: "other", Volume: c.volume})):                                   "unknown",
		string(encodeMessage(request{Method: methodUpdate, Volume: c.volume})):                              "fenced",
		string(encodeMessage(request{Update: update{Checkpoint: &checkpoint{Changed: bitmap{Scale: 60}}}})): "scale 60",
	} {
		_, err := c.host.HandleCall(t.Context(), []byte(message))
		requireErrorText(t, err, expected)
	}
	term.requireWrite(0, 1)
}

// Bug 511. No ping reaches the new process before its session has begun.
func TestLatePingDoesNotEndSessionWithRestartedServer(t *testing.T) {
	a, b := createPair(t, modeLog)
	a.stopProcess()
	a.hostConfig.PeerTimeout = 4 * time.Second
	term := a.waitForCompleteTerm()
	var pingCount atomic.Int32
	var dropsPings atomic.Bool
	b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		if r.Method == methodPing {
			if dropsPings.Load() {
				return errUnreachable
			}
			pingCount.Add(1)
		}
		return handle()
	})
	waitForAnsweredPing := func() {
		expected := pingCount.Load() + 2 // The second ping follows the answer to the first.
		a.waitUntil("the detector has an answer", func() bool { return pingCount.Load() >= expected })
	}
	waitForAnsweredPing()
	dropsPings.Store(true)
	b.crashProcess()
	term.requireWrite(0, 1)
	b.openCopy()
	term.waitForPeers()
	m := term.links.listLinks()[0].mirror.Load()
	dropsPings.Store(false)
	waitForAnsweredPing()
	requireError(t, context.Cause(m.ctx), nil)
}

// Bug 511. The first call of the term reveals the restart.
func TestTermAfterRestartOfPeerKeepsItsCopyCurrent(t *testing.T) {
	a, b := createPair(t, modeLog)
	a.stopProcess()
	a.hostConfig.PeerTimeout = testTimeout // The next ping comes after the test.
	a.waitForCompleteTerm().requireWrite(0, 1)
	requireError(t, a.stopRun(), context.Canceled)
	b.stopProcess()
	b.openCopy()
	a.delaysResynchronization.Store(true)
	var sessionCount atomic.Int32
	b.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		if r.Method == methodOpenSession {
			sessionCount.Add(1)
		}
		return handle()
	})
	a.waitForTerm().requireWrite(2, 1)
	a.requireMembers(a, b)
	requireEqual(t, "the number of requests for a session", sessionCount.Load(), 1) // Bug 580.
}
