package snippets

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/replica"
	"github.com/jinhae-cloud/volease/voleasetest"
)

const testTimeout = 30 * time.Second

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func startCluster(t *testing.T) (context.Context, context.CancelFunc, *voleasetest.Cluster) {
	t.Helper()
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(2*time.Second))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx, cancel, cluster
}

func readWithoutLayout(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireError(t, err, nil)
	return strings.Join(strings.Fields(string(content)), " ")
}

func TestEveryGoBlockHasCopy(t *testing.T) {
	root := testenv.FindModuleRoot(t)
	paths, err := filepath.Glob(filepath.Join(root, "docs", "*.md"))
	requireError(t, err, nil)
	nestedPaths, err := filepath.Glob(filepath.Join(root, "docs", "*", "*.md"))
	requireError(t, err, nil)
	paths = append(paths, nestedPaths...)
	copies := readWithoutLayout(t, "copies_test.go")
	blockCount := 0
	for _, path := range append(paths, filepath.Join(root, "README.md")) {
		for _, match := range regexp.MustCompile("```go (.*?)```").FindAllStringSubmatch(readWithoutLayout(t, path), -1) {
			blockCount++
			if !strings.Contains(copies, match[1]) {
				t.Errorf("copies_test.go lacks this block of %s: %s", path, match[1])
			}
		}
	}
	if expected := strings.Count(copies, " func run"); blockCount != expected {
		t.Errorf("the documents have %d blocks, expected %d", blockCount, expected)
	}
}

// stoppedPeer is a copy that is down.
type stoppedPeer struct{ replica.Peer }

func (stoppedPeer) OpenSession(context.Context, uint64) (replica.Session, error) {
	return replica.Session{}, os.ErrDeadlineExceeded
}

func TestReplicaSnippetGivesStaleCopyNoTerm(t *testing.T) {
	ctx, cancel, cluster := startCluster(t)
	id := cluster.GenerateVolumeID("volume")
	openClient := func(name string) *volease.Client {
		client, err := runFailoverSnippet(cluster.NewConfig(name))
		requireError(t, err, nil)
		t.Cleanup(func() { requireError(t, client.Close(), nil) })
		return client
	}
	primary, stale := openClient("primary"), openClient("stale")
	copyToPeer := func(context.Context, replica.Session) error { return os.ErrDeadlineExceeded }
	createCopy := func(client *volease.Client) (*replica.Copy, string) {
		directory := t.TempDir()
		local, err := replica.Open(replica.Config{Client: client, Volume: id, Directory: directory, Peer: stoppedPeer{}, Resynchronize: copyToPeer})
		requireError(t, err, nil)
		requireError(t, errors.Join(local.Initialize(), local.Close()), nil)
		return local, directory
	}
	_, primaryDirectory := createCopy(primary)
	staleCopy, staleDirectory := createCopy(stale)
	errCrash := errors.New("the primary has crashed")
	writeAlone := func(ctx context.Context, term *replica.Term) error {
		session, err := term.OpenSession()
		requireError(t, err, nil)
		requireError(t, term.Write(ctx, session, replica.Extent{Size: 1}, func() error { return nil }, copyToPeer), nil)
		return errCrash
	}
	requireError(t, runReplicaSnippet(ctx, primary, id, primaryDirectory, stoppedPeer{staleCopy}, copyToPeer, writeAlone), errCrash)

	time.AfterFunc(2*cluster.LeaseDuration(), cancel) // The lease is free for all of this time.
	err := runReplicaSnippet(ctx, stale, id, staleDirectory, stoppedPeer{staleCopy}, copyToPeer, func(context.Context, *replica.Term) error {
		return errors.New("the stale copy has become primary")
	})
	requireError(t, err, context.Canceled)
}

func TestHoldingSnippetCompetesAgainAboveStoredToken(t *testing.T) {
	ctx, cancel, cluster := startCluster(t)
	const tokenStep = 1 << 40
	storedToken := uint64(1 << 52)
	termCount := 0
	serveUntil := func(_ context.Context, _ <-chan struct{}, lease *volease.Lease) {
		if lease.Token() <= storedToken {
			t.Errorf("the token is %d, expected more than %d", lease.Token(), storedToken)
		}
		storedToken = lease.Token() + tokenStep
		if termCount++; termCount == 2 {
			cancel()
		}
	}
	err := runOpenSnippet(cluster.ConfigFile(), func(client *volease.Client) error {
		return runHoldingSnippet(ctx, client, cluster.GenerateVolumeID("volume").String(), func() uint64 { return storedToken }, serveUntil)
	})
	requireError(t, err, context.Canceled)
}

// leaseSetSource gives the snippet a set that the test can reach.
type leaseSetSource struct{ set *volease.LeaseSet }

func (s leaseSetSource) NewLeaseSet() *volease.LeaseSet { return s.set }

func TestLeaseSetSnippetRepeatsOnlyExpiredLeases(t *testing.T) {
	ctx, cancel, cluster := startCluster(t)
	cancelled, released, expired := cluster.GenerateVolumeID("cancelled"), cluster.GenerateVolumeID("released"), cluster.GenerateVolumeID("expired")
	otherLease, err := cluster.NewClient("other").Acquire(ctx, cancelled)
	requireError(t, err, nil)
	set := cluster.NewClient("server").NewLeaseSet()
	grantCounts := map[volease.VolumeID]int{}
	startServing := func(id volease.VolumeID, lease *volease.Lease) {
		grantCounts[id]++
		switch {
		case id != expired && grantCounts[id] == 1:
			set.Cancel(cancelled)
			lease.StartRelease()
		case id == expired && grantCounts[id] <= 2:
			lease.Abandon()
		default:
			cancel()
		}
	}
	stopServing := func(id volease.VolumeID) {
		if id == cancelled {
			otherLease.StartRelease()
		}
	}
	requireError(t, runLeaseSetSnippet(ctx, leaseSetSource{set}, []volease.VolumeID{cancelled, released, expired}, startServing, stopServing), context.Canceled)
	if grantCounts[cancelled] != 0 || grantCounts[released] != 1 || grantCounts[expired] != 3 {
		t.Errorf("the grant counts are %v, expected 0 for cancelled, 1 for released and 3 for expired", grantCounts)
	}
}

func TestTestingAndSuspensionSnippetsRun(t *testing.T) {
	t.Parallel()
	primary, standby, id := runTestingSnippet(t)
	lease, err := primary.Acquire(t.Context(), id)
	requireError(t, err, nil)
	errAcknowledged := errors.New("the request was acknowledged")
	acknowledge := func() error { return errAcknowledged }
	requireError(t, runSuspensionSnippet(t.Context(), lease, acknowledge), errAcknowledged)
	requireError(t, lease.Release(t.Context()), nil)
	requireError(t, runSuspensionSnippet(t.Context(), lease, acknowledge), volease.ErrReleased)
	_, err = standby.Acquire(t.Context(), id)
	requireError(t, err, nil)
}
