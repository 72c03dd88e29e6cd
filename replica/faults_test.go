package replica

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstFaultSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaultsLoseNoWrite")
	faultSeedCount = flag.Uint64("seeds", 3, "number of seeds of TestRandomFaultsLoseNoWrite")
	faultCount     = flag.Int("faults", 40, "number of faults for each seed")
)

// faultClient reads and writes on whichever server claims to be primary, and checks every result.
type faultClient struct {
	*testVolume
	mutex sync.Mutex
	term  *testTerm
	// minValues has the highest value of each block that was acknowledged or read. Each write has a higher value than the last.
	minValues             [blockCount]atomic.Int64
	writeCount, readCount atomic.Int64
}

func (c *faultClient) sendRequest(send func(*testTerm) error) bool {
	time.Sleep(time.Millisecond)
	c.mutex.Lock()
	for index := 0; c.term == nil && index < len(c.servers); index++ {
		c.term = c.servers[index].findTerm()
	}
	term := c.term
	c.mutex.Unlock()
	if term != nil && send(term) == nil {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.term == term {
		c.term = nil
	}
	return false
}

func (c *faultClient) readBlock(block int) (value int64, isAnswered bool) {
	minValue := c.minValues[block].Load()
	if !c.sendRequest(func(term *testTerm) (err error) { value, err = term.readBlock(block); return err }) {
		return 0, false
	}
	if c.readCount.Add(1); value < minValue {
		c.t.Errorf("block %d has the value %d after %d was acknowledged or read", block, value, minValue)
	}
	c.minValues[block].CompareAndSwap(minValue, value)
	return value, true
}

// useBlock is the only writer of block. A write without an answer may take effect only until the next answer.
func (c *faultClient) useBlock(ctx context.Context, block int, random *rand.Rand) {
	possibleValues, nextWrite := []int64{0}, int64(0)
	for value := int64(1); ctx.Err() == nil; value++ {
		if random.IntN(100) == 0 && value >= nextWrite { // Without pauses, the next write would hide a lost or interrupted one.
			nextWrite = value + random.Int64N(300)
		}
		switch {
		case value < nextWrite || random.IntN(4) == 0:
			if result, isAnswered := c.readBlock(block); isAnswered {
				if !slices.Contains(possibleValues, result) {
					c.t.Errorf("block %d has the value %d, expected one of %v", block, result, possibleValues)
				}
				possibleValues = []int64{result}
			}
		case c.sendRequest(func(term *testTerm) error {
			possibleValues = append(possibleValues, value)
			return term.writeBlockWith(block, value, func() error {
				time.Sleep(time.Duration(random.IntN(3)) * time.Millisecond) // A crash then leaves the write on some copies only.
				return term.process.accessDisk(term.server.buildWrite(block, value))
			})
		}):
			possibleValues = []int64{value}
			c.minValues[block].Store(value)
			c.writeCount.Add(1)
		default:
			nextWrite = value + random.Int64N(600)
		}
	}
}

// faultInjector changes a volume's copies, and makes them fail.
type faultInjector struct {
	*testVolume
	random  *rand.Rand
	members []*testServer
}

func (f *faultInjector) drawServer(servers []*testServer) *testServer {
	return servers[f.random.IntN(len(servers))]
}

func (f *faultInjector) findPrimary() (*testServer, *Term) {
	for _, s := range f.servers {
		if p := s.process.Load(); p != nil {
			if term := p.getHeldTerm(); term != nil {
				return s, term
			}
		}
	}
	return nil, nil
}

func excludeServers(servers []*testServer, excluded ...*testServer) []*testServer {
	return slices.DeleteFunc(slices.Clone(servers), func(s *testServer) bool { return slices.Contains(excluded, s) })
}

// endFaults waits until exactly the members are current, and compares their data. Removed copies keep competing.
func (f *faultInjector) endFaults() (primary *testServer, term *Term) {
	for _, s := range f.servers {
		s.isUnreachable.Store(false)
		s.delaysResynchronization.Store(false)
		s.interceptCalls(nil)
		s.startRun()
	}
	f.waitUntil("all members are current", func() (isComplete bool) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if primary, term = f.findPrimary(); term == nil {
			return false
		}
		if !slices.Contains(f.members, primary) { // It has won before its removal was complete, so that is undone.
			f.members = append([]*testServer{primary}, f.members[1:]...)
			setMembers(f.members...)
		}
		if term.WaitForPeers(ctx) != nil {
			return false
		}
		term.excludeChanges(func() {
			differs := slices.ContainsFunc(f.members, func(s *testServer) bool { return s.getBlocks() != primary.getBlocks() })
			// The calls show that no session has ended unnoticed.
			term.sendUpdate(term.listCurrentMirrors(term.owner.getPeers()), update{}, func(*mirrorState, error) {})
			if isComplete = term.hasCompleteSet(term.owner.getPeers()); isComplete && differs {
				f.t.Errorf("a current copy differs from the primary %s", primary.name)
			}
		})
		return isComplete
	})
	return primary, term
}

// changeMembers adds, removes or replaces a copy, and does not wait for the result.
func (f *faultInjector) changeMembers() {
	primary, _ := f.endFaults()
	others := excludeServers(f.servers, primary)
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	peerCount := []int{0, 1, 1, 2, 2, 2, 3}[f.random.IntN(7)]
	if primary.mode == modePair {
		peerCount = 1
	}
	f.members = append([]*testServer{primary}, others[:peerCount]...)
	setMembers(f.members...)
	if primary.mode == modePair { // A Peer cannot ask both the old and the new copy (G4).
		f.endFaults()
	}
}

// loseDisk wipes or rolls back one of several current copies.
func (f *faultInjector) loseDisk(isRolledBack bool) {
	primary, term := f.endFaults()
	if len(f.members) == 1 {
		return
	}
	if isRolledBack {
		var restore func()
		term.excludeChanges(func() { restore = f.drawServer(excludeServers(f.members, primary)).takeSnapshot() })
		time.Sleep(50 * time.Millisecond)
		restore()
	} else {
		// The cell must know a generation, because the wiped member will never answer (G4).
		f.waitUntil("the primary has published a generation", func() bool {
			_, term = f.endFaults()
			return term.mirrors.canAcknowledgeWrite()
		})
		f.drawServer(f.members).wipeDisk()
	}
	f.endFaults()
}

// restartPrimaries lets each new primary serve requests, and crashes it before it has resynchronized its predecessor.
func (f *faultInjector) restartPrimaries() {
	primary, _ := f.endFaults()
	for _, s := range f.members {
		s.delaysResynchronization.Store(true)
	}
	for round := 0; round < 3 && primary != nil; round++ {
		for _, s := range excludeServers(f.members, primary) { // No successor may begin without the crashed copy.
			requireError(f.t, s.stopRun(), context.Canceled)
		}
		primary.crashProcess()
		primary.openCopy()
		for _, s := range append(excludeServers(f.members, primary), primary) {
			s.startRun()
		}
		time.Sleep(100 * time.Millisecond)
		primary, _ = f.findPrimary()
	}
}

// loseCalls makes s drop some requests and replies, and deliver others late.
func (f *faultInjector) loseCalls(s *testServer) {
	var callCount atomic.Uint64
	seed := f.random.Uint64()
	s.interceptCalls(func(_ context.Context, r request, handle func() error) error {
		random := rand.New(rand.NewPCG(seed, callCount.Add(1)))
		switch random.IntN(map[bool]int{true: 150, false: 15}[r.Method == methodWrite]) {
		case 0:
		case 1:
			_ = handle()
		case 2:
			time.AfterFunc(time.Duration(random.IntN(200))*time.Millisecond, func() { _ = handle() })
		default:
			time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
			return handle()
		}
		return errUnreachable
	})
}

func (f *faultInjector) injectFault() {
	s := f.drawServer(f.members)
	primary, term := f.findPrimary()
	if primary == nil {
		primary = s
	}
	faults := []struct {
		name   string
		inject func()
	}{
		{"crash", s.crashProcess},
		{"restart", func() { s.crashProcess(); s.startRun() }},
		{"restart the primary", func() { primary.crashProcess(); primary.startRun() }},
		{"restart three primaries", f.restartPrimaries},
		{"disconnect", func() { s.isUnreachable.Store(true) }},
		{"lose calls", func() { f.loseCalls(s) }},
		{"change the members", f.changeMembers},
		{"end the faults", func() { f.endFaults() }},
		{"wipe a copy", func() { f.loseDisk(false) }},
		{"restore a copy", func() { f.loseDisk(true) }},
		{"restart the cell", func() { primary.crashProcess(); f.restartCell(); s.startRun() }},
		{"transfer", func() {
			if term != nil {
				_ = term.Lease().Transfer(context.Background(), "") // There may be no standby.
			}
		}},
	}
	fault := faults[f.random.IntN(len(faults))]
	f.t.Logf("%s (drawn server %s, primary %s)", fault.name, s.name, primary.name)
	fault.inject()
	time.Sleep(time.Millisecond << f.random.IntN(9))
}

// The seed fixes the faults and the requests, but not their interleaving.
func TestRandomFaultsLoseNoWrite(t *testing.T) {
	t.Parallel()
	for seed := *firstFaultSeed; seed < *firstFaultSeed+*faultSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			v := newTestVolume(t, []testMode{modePair, modeLog, modeFiles}[seed%3], time.Second)
			v.checkpointInterval = 20 * time.Millisecond // Faults then interrupt checkpoints, and find most regions unmarked.
			for _, s := range v.servers {
				s.hostConfig.PeerTimeout = DefaultHostPeerTimeout
				s.setPeers(v.servers[0])
			}
			v.createCopies(2)
			client := &faultClient{testVolume: v}
			ctx, cancel := context.WithCancel(t.Context())
			var workers sync.WaitGroup
			defer workers.Wait()
			defer cancel()
			for block := range blockCount {
				workers.Go(func() { client.useBlock(ctx, block, rand.New(rand.NewPCG(seed, uint64(block)))) })
			}
			workers.Go(func() {
				for ctx.Err() == nil {
					client.readBlock(0)
				}
			})
			injector := &faultInjector{testVolume: v, random: rand.New(rand.NewPCG(seed, blockCount)), members: v.servers[:2]}
			for index := 0; index < *faultCount && !t.Failed(); index++ {
				injector.injectFault()
			}
			injector.endFaults()
			writeCount, readCount := client.writeCount.Load(), client.readCount.Load()
			v.waitUntil("the volume serves requests", func() bool { return client.writeCount.Load() > writeCount && client.readCount.Load() > readCount+100 })
			t.Logf("%d writes and %d reads were answered", writeCount, readCount)
		})
	}
}
