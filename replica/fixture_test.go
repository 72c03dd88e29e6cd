package replica

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

const (
	testTimeout = 40 * time.Second
	blockCount  = 8
	// methodWrite stands for a call of ApplyWrite in an interceptor.
	methodWrite method = "write"
)

var errUnreachable = errors.New("the server is unreachable")

// TestMain raises the default of -parallel, because the tests mostly wait for their clusters.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "32"); err != nil {
		panic(err)
	}
	m.Run()
}

// getBlockExtent puts two adjacent blocks into each region.
func getBlockExtent(block int) Extent {
	return Extent{Offset: int64(block/2<<minRegionShift + block%2*BlockSize), Size: 8}
}

// testMode is a way to open a copy.
type testMode string

const (
	modePair  testMode = "Open"
	modeFiles testMode = "Host"
	modeLog   testMode = "Host with StateFile"
)

// interceptor decides on a call that arrives at a server. handle delivers it.
type interceptor func(ctx context.Context, r request, handle func() error) error

// testVolume has the servers of one volume, which call each other within the process.
type testVolume struct {
	t       *testing.T
	cluster *voleasetest.Cluster
	id      volease.VolumeID
	servers []*testServer
	// checkpointInterval replaces that of each host, unless it is 0.
	checkpointInterval time.Duration
}

// testServer has a copy whose blocks are numbers. Its disk and its faults outlast a process.
type testServer struct {
	*testVolume
	name, directory string
	mode            testMode
	peers           []string
	isCopied        bool
	hostConfig      HostConfig
	// onOpen, if set, is called before a new process can be reached.
	onOpen  func(*testProcess)
	process atomic.Pointer[testProcess]
	blocks  [blockCount]atomic.Int64
	// blockMutexes order writes and resynchronization.
	blockMutexes [blockCount]sync.Mutex

	isUnreachable, delaysResynchronization atomic.Bool
	interceptor                            atomic.Pointer[interceptor]
	// copiedBlocks has one bit for each block that this server's Resynchronize has sent.
	copiedBlocks, resynchronizationCount atomic.Int32
}

type testProcess struct {
	*Copy
	peer       atomic.Pointer[string]
	hasCrashed atomic.Bool
	// stopRun returns the result of Run. It is nil unless the copy competes.
	stopRun func() error
}

func newTestVolume(t *testing.T, mode testMode, leaseDuration time.Duration) *testVolume {
	t.Helper()
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(leaseDuration))
	v := &testVolume{t: t, cluster: cluster, id: cluster.GenerateVolumeID("volume")}
	for _, name := range []string{"a", "b", "c", "d"} {
		s := &testServer{testVolume: v, name: name, mode: mode, directory: t.TempDir()}
		s.hostConfig = HostConfig{StateFile: filepath.Join(t.TempDir(), "state"), PeerTimeout: time.Second}
		v.servers = append(v.servers, s)
	}
	t.Cleanup(func() {
		v.logStatuses()
		for _, s := range v.servers {
			if s.stopProcess(); s.hostConfig.Client != nil {
				requireError(t, s.hostConfig.Client.Close(), nil)
			}
		}
	})
	return v
}

func (v *testVolume) logStatuses() {
	for _, s := range v.servers {
		if p := s.process.Load(); p != nil && v.t.Failed() {
			v.t.Logf("%s has the servers %v and the status %+v", s.name, s.getState().Servers, p.GetStatus())
			if term := p.term.Load(); term != nil {
				v.t.Logf("the last lease of %s has the error %v", s.name, term.lease.Err())
			}
		}
	}
}

// createCopies opens and initializes the first copyCount servers.
func (v *testVolume) createCopies(copyCount int) {
	first := v.servers[:copyCount]
	setMembers(first...)
	var ids []CopyID
	for _, s := range first {
		ids = append(ids, s.openCopy().ID())
	}
	for _, s := range first {
		if s.mode == modePair {
			requireError(v.t, s.getCopy().Initialize(), nil)
		} else {
			requireError(v.t, s.getCopy().InitializeSet(ids...), nil)
		}
	}
}

// createPair returns two initialized copies that do not compete yet.
func createPair(t *testing.T, mode testMode) (a, b *testServer) {
	t.Helper()
	v := newTestVolume(t, mode, 4*time.Second)
	v.createCopies(2)
	return v.servers[0], v.servers[1]
}

// runPairTest runs test on the result of createPair, for Open and for a Host.
func runPairTest(t *testing.T, test func(t *testing.T, a, b *testServer)) {
	t.Helper()
	t.Parallel()
	for _, mode := range []testMode{modePair, modeLog} {
		t.Run(string(mode), func(t *testing.T) {
			a, b := createPair(t, mode)
			test(t, a, b)
		})
	}
}

// setMembers gives each of members the others as its peers.
func setMembers(members ...*testServer) {
	for _, s := range members {
		s.setPeers(slices.DeleteFunc(slices.Clone(members), func(other *testServer) bool { return other == s })...)
	}
}

func (s *testServer) setPeers(peers ...*testServer) {
	s.peers = nil
	for _, peer := range peers {
		s.peers = append(s.peers, peer.name)
	}
	if p := s.process.Load(); p != nil && s.mode == modePair {
		p.peer.Store(&s.peers[0])
	} else if p != nil {
		requireError(s.t, p.SetPeers(s.peers...), nil)
	}
}

func (v *testVolume) restartCell() {
	for index := range v.cluster.AcceptorCount() {
		v.cluster.StopAcceptor(index)
	}
	for index := range v.cluster.AcceptorCount() {
		v.cluster.StartAcceptor(index)
	}
	v.cluster.WaitUntilReady()
}

func (v *testVolume) waitUntil(description string, condition func() bool) {
	v.t.Helper()
	testenv.WaitUntil(v.t, testTimeout, description, condition)
}

func (s *testServer) getCopy() *Copy  { return s.process.Load().Copy }
func (s *testServer) getState() state { return s.getCopy().state.getSnapshot().state }

func (s *testServer) interceptCalls(intercept interceptor) { s.interceptor.Store(&intercept) }

// callServer runs handle on the process of server, unless a fault prevents that.
func (s *testServer) callServer(ctx context.Context, caller *testProcess, server string, r request, handle func(*testServer, *Copy) error) error {
	if server == pairServer {
		server = *caller.peer.Load()
	}
	target := s.servers[server[0]-'a'] // A longer name is an alias.
	receiver := target.process.Load()
	isConnected := func() bool {
		return receiver != nil && !receiver.hasCrashed.Load() && !caller.hasCrashed.Load() && !target.isUnreachable.Load()
	}
	if !isConnected() {
		return errUnreachable
	}
	result := make(chan error, 1)
	go func() {
		if intercept := target.interceptor.Load(); intercept != nil && *intercept != nil {
			result <- (*intercept)(ctx, r, func() error { return handle(target, receiver.Copy) })
		} else {
			result <- handle(target, receiver.Copy)
		}
	}()
	select {
	case err := <-result:
		if !isConnected() {
			return errUnreachable
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// testTransport is the Peer and the HostConfig.Call of one process.
type testTransport struct {
	server  *testServer
	process *testProcess
}

func callForResult[T any](ctx context.Context, t testTransport, server string, r request, handle func(*Copy) (T, error)) (value T, err error) {
	results := make(chan T, 1)
	err = t.server.callServer(ctx, t.process, server, r, func(_ *testServer, c *Copy) error {
		result, err := handle(c)
		results <- result
		return err
	})
	if err != nil {
		return value, err
	}
	return <-results, nil
}

func (t testTransport) sendMessage(ctx context.Context, server string, message []byte) ([]byte, error) {
	r, err := decodeMessage[request](message)
	if err != nil {
		return nil, err
	}
	return callForResult(ctx, t, server, r, func(c *Copy) ([]byte, error) { return c.host.HandleCall(context.Background(), message) })
}

func (t testTransport) GetGeneration(ctx context.Context) (volease.Generation, error) {
	return callForResult(ctx, t, pairServer, request{}, func(c *Copy) (volease.Generation, error) { return c.GetGeneration(ctx) })
}

func (t testTransport) OpenSession(ctx context.Context, token uint64) (Session, error) {
	r := request{Method: map[bool]method{true: methodGetReport, false: methodOpenSession}[token == 0]}
	return callForResult(ctx, t, pairServer, r, func(c *Copy) (Session, error) { return c.OpenSession(ctx, token) })
}

func (t testTransport) AdoptGeneration(ctx context.Context, session Session, generation volease.Generation) error {
	_, payload, err := session.splitPayload()
	if err != nil {
		return err
	}
	return t.server.callServer(ctx, t.process, pairServer, request{Method: methodUpdate, Update: *payload.Update}, func(_ *testServer, c *Copy) error {
		return c.AdoptGeneration(ctx, Session{Token: session.Token, ID: session.ID}, generation)
	})
}

func (s *testServer) openCopy() *Copy {
	s.t.Helper()
	requireError(s.t, s.tryOpenCopy(), nil)
	return s.getCopy()
}

func (s *testServer) tryOpenCopy() (err error) {
	if s.hostConfig.Client == nil {
		s.hostConfig.Client, err = volease.Open(s.cluster.NewConfig(s.name))
		requireError(s.t, err, nil)
	}
	p, config := &testProcess{}, s.hostConfig
	transport := testTransport{server: s, process: p}
	copyExtents := func(ctx context.Context, session Session, extents []Extent) error {
		return s.copyExtents(ctx, p, session, extents)
	}
	if s.mode == modePair {
		p.peer.Store(&s.peers[0])
		p.Copy, err = Open(Config{
			Client: config.Client, Volume: s.id, Directory: s.directory, Peer: transport, PeerTimeout: config.PeerTimeout, DiskTimeout: config.DiskTimeout, Logger: config.Logger,
			Resynchronize: func(ctx context.Context, session Session) error {
				return copyExtents(ctx, session, bitmap{IsFull: true}.listExtents())
			},
		})
	} else {
		if config.Call = transport.sendMessage; s.mode == modeFiles {
			config.StateFile = ""
		}
		host, hostError := OpenHost(config)
		requireError(s.t, hostError, nil)
		if p.Copy, err = host.OpenCopy(CopyConfig{Volume: s.id, Directory: s.directory, Peers: s.peers, IsCopied: s.isCopied, Resynchronize: copyExtents}); err != nil {
			requireError(s.t, host.Close(), nil)
		}
	}
	if err == nil {
		p.host.checkpointInterval = cmp.Or(s.checkpointInterval, p.host.checkpointInterval/6)
		store := p.state.store
		p.state.store = func(stored state, mode syncMode) error {
			return p.accessDisk(func() error { return store(stored, mode) })
		}
		if s.onOpen != nil {
			s.onOpen(p)
		}
		s.process.Store(p)
	}
	return err
}

// accessDisk lets a crash come before or after access.
func (p *testProcess) accessDisk(access func() error) (err error) {
	if !p.hasCrashed.Load() {
		err = access()
	}
	if p.hasCrashed.Load() {
		return syscall.EIO
	}
	return err
}

// startRun opens the copy if necessary, and lets it compete.
func (s *testServer) startRun() {
	if s.process.Load() == nil {
		s.openCopy()
	}
	p := s.process.Load()
	if p.stopRun != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- p.Run(ctx, func(ctx context.Context, _ *Term) error {
			<-ctx.Done()
			return ctx.Err()
		})
	}()
	p.stopRun = func() error {
		cancel()
		p.stopRun = nil
		return <-result
	}
}

func (s *testServer) stopRun() error { return s.process.Load().stopRun() }

func (s *testServer) stopProcess() {
	p := s.process.Load()
	if p == nil {
		return
	}
	if p.stopRun != nil {
		if err := p.stopRun(); !errors.Is(err, context.Canceled) && !p.hasCrashed.Load() {
			s.t.Errorf("Run of %s returned %v, expected context.Canceled", s.name, err)
		}
	}
	s.process.Store(nil)
	requireError(s.t, p.host.Close(), nil)
}

// crashProcess ends all disk access and calls of the process at once.
func (s *testServer) crashProcess() {
	if p := s.process.Load(); p != nil {
		p.hasCrashed.Store(true)
		s.stopProcess()
	}
}

func (s *testServer) wipeDisk() {
	s.crashProcess()
	requireError(s.t, errors.Join(os.RemoveAll(s.directory), os.Mkdir(s.directory, 0o700)), nil)
	for block := range s.blocks {
		s.blocks[block].Store(-1)
	}
}

func (s *testServer) getBlocks() (values [blockCount]int64) {
	for block := range values {
		values[block] = s.blocks[block].Load()
	}
	return values
}

// takeSnapshot saves the directory and the data. No write may be in progress. restore crashes the process first. It keeps
// the inodes, as the rollback of a block device does, except below replacedFilesSubtest.
func (s *testServer) takeSnapshot() (restore func()) {
	if p := s.process.Load(); p != nil {
		p.fence.mutex.RLock()
		defer p.fence.mutex.RUnlock()
		p.state.mutex.Lock()
		defer p.state.mutex.Unlock()
	}
	directory, values := s.t.TempDir(), s.getBlocks()
	requireError(s.t, os.CopyFS(directory, os.DirFS(s.directory)), nil)
	return func() {
		s.crashProcess()
		if strings.Contains(s.t.Name(), replacedFilesSubtest) {
			s.wipeDisk()
			requireError(s.t, os.CopyFS(s.directory, os.DirFS(directory)), nil)
		}
		entries, err := os.ReadDir(s.directory)
		requireError(s.t, err, nil)
		for _, entry := range entries {
			path := filepath.Join(s.directory, entry.Name())
			if content, err := os.ReadFile(filepath.Join(directory, entry.Name())); err == nil {
				requireError(s.t, os.WriteFile(path, content, 0o600), nil)
			} else {
				requireError(s.t, os.Remove(path), nil)
			}
		}
		for block, value := range values {
			s.blocks[block].Store(value)
		}
	}
}

func (s *testServer) buildWrite(block int, value int64) func() error {
	return func() error {
		s.blocks[block].Store(value)
		return nil
	}
}

func (s *testServer) sendBlock(ctx context.Context, p *testProcess, session Session, block int, value int64) error {
	return s.callServer(ctx, p, session.Server, request{Method: methodWrite}, func(target *testServer, c *Copy) error {
		return c.ApplyWrite(Session{Token: session.Token, ID: session.ID}, target.buildWrite(block, value))
	})
}

func (s *testServer) copyExtents(ctx context.Context, p *testProcess, session Session, extents []Extent) (err error) {
	s.resynchronizationCount.Add(1)
	for s.delaysResynchronization.Load() && ctx.Err() == nil {
		sleep(ctx, time.Millisecond)
	}
	for block := 0; block < blockCount && err == nil && ctx.Err() == nil; block++ {
		offset := getBlockExtent(block).Offset
		if slices.ContainsFunc(extents, func(e Extent) bool { return e.Offset <= offset && offset < e.Offset+e.Size }) {
			s.blockMutexes[block].Lock()
			s.copiedBlocks.Or(1 << block)
			err = s.sendBlock(ctx, p, session, block, s.blocks[block].Load())
			s.blockMutexes[block].Unlock()
		}
	}
	return errors.Join(err, ctx.Err())
}

// testTerm is a client's view of a term.
type testTerm struct {
	*Term
	server  *testServer
	process *testProcess
	session Session
}

// findTerm opens a client's session, or returns nil unless s is primary.
func (s *testServer) findTerm() *testTerm {
	if p := s.process.Load(); p != nil {
		if term := p.getHeldTerm(); term != nil {
			if session, err := term.OpenSession(); err == nil {
				return &testTerm{term, s, p, session}
			}
		}
	}
	return nil
}

// waitForTerm lets s compete until it wins.
func (s *testServer) waitForTerm() (term *testTerm) {
	s.t.Helper()
	s.startRun()
	s.waitUntil(s.name+" is primary", func() bool {
		term = s.findTerm()
		return term != nil
	})
	return term
}

// waitForCompleteTerm is waitForTerm until all peers are current.
func (s *testServer) waitForCompleteTerm() *testTerm {
	s.t.Helper()
	term := s.waitForTerm()
	term.waitForPeers()
	return term
}

// requireStale lets s compete until the lease is refused for its generation.
func (s *testServer) requireStale() {
	s.t.Helper()
	s.runUntilStale(func() {
		if s.getCopy().term.Load() != nil {
			s.t.Fatalf("%s became primary with the blocks %v, expected it to be stale", s.name, s.getBlocks())
		}
	})
}

// runUntilStale lets s compete, and calls check repeatedly. A copied directory is stale before it has competed, so it gets time for a grant.
func (s *testServer) runUntilStale(check func()) {
	s.t.Helper()
	s.startRun()
	earliestEnd, wasStale := time.Now(), false
	if s.getCopy().state.getSnapshot().isCopied() {
		earliestEnd = earliestEnd.Add(2 * s.getCopy().host.config.Client.LeaseDuration())
	}
	s.waitUntil(s.name+" is stale", func() bool {
		wasStale = wasStale || s.getCopy().GetStatus().Role == RoleStale
		check()
		return wasStale && time.Now().After(earliestEnd)
	})
}

func (t *testTerm) waitForPeers() {
	t.server.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	if err := t.WaitForPeers(ctx); err != nil {
		t.server.t.Fatalf("WaitForPeers returned %v; the status is %+v", err, t.owner.GetStatus())
	}
}

func (t *testTerm) buildPeerWrite(block int, value int64) func(context.Context, Session) error {
	return func(ctx context.Context, session Session) error {
		return t.server.sendBlock(ctx, t.process, session, block, value)
	}
}

func (t *testTerm) writeBlock(block int, value int64) error {
	return t.writeBlockWith(block, value, func() error { return t.process.accessDisk(t.server.buildWrite(block, value)) })
}

func (t *testTerm) writeBlockWith(block int, value int64, writeLocal func() error) error {
	t.server.blockMutexes[block].Lock()
	defer t.server.blockMutexes[block].Unlock()
	return t.Write(context.Background(), t.session, getBlockExtent(block), writeLocal, t.buildPeerWrite(block, value))
}

func (t *testTerm) requireWrite(block int, value int64) {
	t.server.t.Helper()
	requireError(t.server.t, t.writeBlock(block, value), nil)
}

func (t *testTerm) readBlock(block int) (value int64, err error) {
	err = t.Read(context.Background(), getBlockExtent(block), func() error {
		value = t.server.blocks[block].Load()
		return nil
	})
	return value, err
}

func (t *testTerm) requireBlock(block int, expected int64) {
	t.server.t.Helper()
	if value, err := t.readBlock(block); err != nil || value != expected {
		t.server.t.Fatalf("the read of block %d on %s returned %d and the error %v, expected %d", block, t.server.name, value, err, expected)
	}
}

func (t *testTerm) failRead() error {
	return t.Read(context.Background(), getBlockExtent(0), func() error { return syscall.EIO })
}

func (t *testTerm) repairBlock(block int) error {
	var value atomic.Int64
	return t.owner.RepairLocal(context.Background(), getBlockExtent(block), func(ctx context.Context, session Session) error {
		return t.server.callServer(ctx, t.process, session.Server, request{}, func(target *testServer, c *Copy) error {
			return c.ApplyWrite(session, func() error {
				value.Store(target.blocks[block].Load())
				return nil
			})
		})
	}, func() error { return t.server.buildWrite(block, value.Load())() })
}

// interruptWrite crashes the primary during a write that has reached only the disks of reached.
func (t *testTerm) interruptWrite(block int, value int64, reached ...*testServer) {
	t.server.t.Helper()
	err := t.Write(context.Background(), t.session, getBlockExtent(block), func() error {
		if slices.Contains(reached, t.server) {
			t.server.blocks[block].Store(value)
		}
		return syscall.EIO
	}, func(ctx context.Context, session Session) error {
		if !slices.ContainsFunc(reached, func(s *testServer) bool { return s.name == session.Server }) {
			return errUnreachable
		}
		return t.buildPeerWrite(block, value)(context.WithoutCancel(ctx), session)
	})
	requireError(t.server.t, err, syscall.EIO)
	t.server.crashProcess()
}

func requireEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", description, actual, expected)
	}
}
