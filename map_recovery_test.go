package volease_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/controller"
	"github.com/jinhae-cloud/volease/internal/membership/operator"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func (f *replacementFixture) getStateDirectory(acceptor placement.Acceptor) string {
	return f.loadSettings(bootstrap.FormatAcceptorFile(acceptor.Name)).StateDirectory
}

// replaceStateDirectories restarts the first acceptors with empty state directories, and returns the previous ones' new paths.
func (f *replacementFixture) replaceStateDirectories() (paths []string) {
	f.stopOldAcceptors()
	for _, acceptor := range f.files.Map.Acceptors {
		paths = append(paths, f.getStateDirectory(acceptor)+".previous")
		f.requireError("Rename", os.Rename(f.getStateDirectory(acceptor), paths[len(paths)-1]), nil)
	}
	f.oldNodes = f.startAcceptors(f.files.Map.Acceptors)
	return paths
}

// startDialingAcceptors is startAcceptors with dial for their outgoing TCP connections.
func (f *replacementFixture) startDialingAcceptors(acceptors []placement.Acceptor, dial control.DialFunc) {
	for _, acceptor := range acceptors {
		settings, err := acceptornode.LoadConfig(f.loadSettings(bootstrap.FormatAcceptorFile(acceptor.Name)))
		f.requireError("LoadConfig", err, nil)
		settings.Logger, settings.Platform.DialContext = slog.New(slog.DiscardHandler), dial
		node, err := acceptornode.Start(settings)
		f.requireError("Start", err, nil)
		f.t.Cleanup(func() { f.requireError("Close", node.Close(), nil) })
	}
}

// makePartitionedDial returns a function that connects only to reachable.
func makePartitionedDial(reachable []placement.Acceptor) control.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if !slices.ContainsFunc(reachable, func(acceptor placement.Acceptor) bool { return acceptor.Address.String() == address }) {
			return nil, errors.New("the address is behind a partition")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

// prepareNewTopology returns a topology with three further acceptors, and writes their configurations.
func (f *replacementFixture) prepareNewTopology() placement.Topology {
	topology := placement.Topology{Timing: f.files.Map.Timing}
	for index := range 3 {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name: fmt.Sprint("replacement-", index), Address: testenv.FindFreeAddress(f.t), Location: fmt.Sprint("a/p0/r", index),
		})
	}
	_, err := bootstrap.AddAcceptorFiles(f.ctx, f.files.Directory, f.loadSettings(bootstrap.ServerFile).ClusterPublicKey, topology)
	f.requireError("AddAcceptorFiles", err, nil)
	return topology
}

func (f *replacementFixture) recoverWithoutSurvivor(topology placement.Topology) (operator.Result, error) {
	return f.recoverWithTopology(f.files.Map.Acceptors, topology)
}

func (f *replacementFixture) recoverWithTopology(lostAcceptors []placement.Acceptor, topology placement.Topology) (operator.Result, error) {
	var lost []placement.MemberID
	for _, acceptor := range lostAcceptors {
		lost = append(lost, acceptor.ID)
	}
	return f.files.Operator.RecoverFromBackup(f.ctx, lost, func() (placement.Topology, error) { return topology, nil })
}

// Bug 702.
func TestRecoveryRefusesMapThatIsOlderThanServers(t *testing.T) {
	f := newReplacementFixture(t)
	backup := f.copyMapFile()
	newest := f.denyOtherServer()
	serverMapFile := f.copyMapFile()
	server := f.openServer("s1", func(settings *volease.Config) { settings.MapFile = serverMapFile })
	lease := f.acquire(server)
	f.stopOldAcceptors()
	f.requireError("Rename", os.Rename(backup, f.files.Operator.MapFile), nil)
	f.replaceStateDirectories()
	f.requireEnd(lease, volease.ErrExpired)
	waitForGrant := f.startAcquire(f.ctx, server)

	_, err := f.files.Operator.RecoverFromBackup(f.ctx, nil, nil)
	f.requireError("RecoverFromBackup", err, operator.ErrOutdatedMap)
	if expected := fmt.Sprint("s1 has version ", newest.Version); !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %q, expected %q in it", err, expected)
	}
	document, err := os.ReadFile(serverMapFile)
	f.requireError("WriteFile", errors.Join(err, os.WriteFile(f.files.Operator.MapFile, document, 0o600)), nil)
	_, err = f.files.Operator.RecoverFromBackup(f.ctx, nil, nil)
	f.requireError("RecoverFromBackup", err, nil)
	_, err = waitForGrant()
	f.requireError("Acquire", err, nil)
}

// Bugs 981, 972, 1002 and 1003. The backup lacks one version, and two of its three acceptors are lost.
func TestRecoveryNeedsConfirmationAndNoLaterVersion(t *testing.T) {
	t.Parallel()
	// These are the states of the third acceptor.
	const dead, reimaged, intactWithBackup, intactWithLaterMap = "dead", "reimaged", "intact with the backup's map", "intact with the later map"
	// These are the processes that run. A server of d0ca6e42 sends no reports, like one without seeds.
	const (
		none, lookup, laterReport = "no process", "a lookup client", "a later report to a replacement"
		server, serverWithoutSeed = "a server with the backup's map", "a server without reports"
		idleLaterServer           = "an idle server with the later map"
	)
	for _, test := range []struct {
		acceptor  string
		processes []string
		expected  error
	}{
		{dead, []string{lookup, serverWithoutSeed}, operator.ErrUnconfirmedMap},
		{dead, []string{server}, nil},
		{dead, []string{server, idleLaterServer}, operator.ErrOutdatedMap},
		{reimaged, []string{lookup}, operator.ErrUnconfirmedMap},
		{reimaged, []string{serverWithoutSeed}, nil},
		{reimaged, []string{server, laterReport}, operator.ErrOutdatedMap},
		{intactWithBackup, []string{none}, nil},
		{intactWithBackup, []string{laterReport}, operator.ErrOutdatedMap},
		{intactWithLaterMap, []string{idleLaterServer}, nil},
	} {
		t.Run(test.acceptor+", "+strings.Join(test.processes, ", "), func(t *testing.T) {
			f := newReplacementFixture(t)
			backup, lost := f.copyMapFile(), f.files.Map.Acceptors
			if test.acceptor != intactWithLaterMap {
				f.stopNodes(f.oldNodes[2:])
				f.oldNodes = f.oldNodes[:2]
			}
			later, laterMapFile := f.denyOtherServer(), f.copyMapFile()
			f.stopOldAcceptors()
			f.requireError("Rename", os.Rename(backup, f.files.Operator.MapFile), nil)
			if test.acceptor == reimaged {
				f.requireError("RemoveAll", os.RemoveAll(f.getStateDirectory(lost[2])), nil)
			}
			topology := f.prepareNewTopology()
			seed := topology.Acceptors[0]
			if test.acceptor != dead {
				topology.Acceptors, lost = append(topology.Acceptors, lost[2]), lost[:2]
			}
			f.startDialingAcceptors(topology.Acceptors, nil)
			for index, process := range test.processes {
				switch name := fmt.Sprint("s", index); process {
				case lookup:
					f.openServerWithSeed(name, f.copyMapFile(), seed).LookupAsync(f.id, waitTimeout, func(volease.Holder, error) {})
				case server:
					f.startAcquire(f.ctx, f.openServerWithSeed(name, f.copyMapFile(), seed))
				case serverWithoutSeed:
					f.startAcquire(f.ctx, f.openServer(name, func(settings *volease.Config) { settings.MapFile, settings.Acceptors = f.copyMapFile(), nil }))
				case idleLaterServer:
					f.openServerWithSeed(name, laterMapFile, seed)
				case laterReport:
					f.requireError("ReportVersion", control.Client{Keyring: f.files.Operator.Keyring}.ReportVersion(f.ctx, seed.Address.String(), later.Version, ""), nil)
				}
			}
			_, err := f.recoverWithTopology(lost, topology)
			f.requireError("RecoverFromBackup", err, test.expected)
		})
	}
}

// restoreBackupBesideLaterPod gives the admin host a backup whose acceptors are all stopped, while their successors run.
// It returns the paths of the current map and of another copy of the backup.
func (f *replacementFixture) restoreBackupBesideLaterPod() (currentMapFile, backup string) {
	backup = f.copyMapFile()
	restored := f.copyMapFile()
	f.replaceAcceptors()
	currentMapFile = f.copyMapFile()
	f.stopOldAcceptors()
	f.requireError("Rename", os.Rename(restored, f.files.Operator.MapFile), nil)
	return currentMapFile, backup
}

// openServerWithSeed starts a server with mapFile, whose only seed is acceptor.
func (f *replacementFixture) openServerWithSeed(name, mapFile string, acceptor placement.Acceptor) *volease.Client {
	return f.openServer(name, func(settings *volease.Config) {
		settings.MapFile, settings.Acceptors = mapFile, []string{acceptor.Address.String()}
	})
}

// Bugs 981, 987 and 972. The later pod answers s1, so s1 has no other reason to call its seed. s2 confirms the backup.
func TestRecoveryHearsServerAfterRestartOfNewAcceptors(t *testing.T) {
	f := newReplacementFixture(t)
	currentMapFile, backup := f.restoreBackupBesideLaterPod()
	topology := f.prepareNewTopology()
	nodes, seed := f.startAcceptors(topology.Acceptors), topology.Acceptors[0]
	f.acquire(f.openServerWithSeed("s1", currentMapFile, seed))
	seed.ID = placement.ComputeMemberID(seed.Name, seed.Address)
	f.waitUntil("the seed has the version of s1", func() bool {
		status, _ := control.Client{Keyring: f.files.Operator.Keyring}.GetStatus(f.ctx, seed)
		return status.RequesterMap.Version == f.newMap.Version
	})
	f.stopNodes(nodes)
	f.startDialingAcceptors(topology.Acceptors, nil)
	f.startAcquire(f.ctx, f.openServerWithSeed("s2", backup, seed))
	_, err := f.recoverWithoutSurvivor(topology)
	f.requireError("RecoverFromBackup", err, operator.ErrOutdatedMap)
}

// Bug 750.
func TestRecoveryWithoutSurvivorEnrolsTopology(t *testing.T) {
	f := newReplacementFixture(t)
	topology := f.prepareNewTopology()
	f.startDialingAcceptors(topology.Acceptors, nil)
	f.files.Operator.DialContext = makePartitionedDial(topology.Acceptors)
	_, err := f.recoverWithoutSurvivor(topology)
	f.requireError("the recovery while the new acceptors reach the old ones", err, controller.ErrNotLost)

	f.stopOldAcceptors()
	_, err = f.recoverWithoutSurvivor(f.files.Map.GetTopology())
	f.requireError("the recovery with the previous topology", err, controller.ErrNoReplacement)
	waitForGrant := f.startAcquire(f.ctx, f.openServerWithSeed("s1", f.copyMapFile(), topology.Acceptors[0]))
	result, err := f.recoverWithoutSurvivor(topology)
	if err != nil || result.LostCellCount > 0 {
		t.Fatalf("the recovery has left %d cells without a majority, with the error %v", result.LostCellCount, err)
	}
	result, err = f.files.Operator.Apply(f.ctx, topology)
	if err != nil || len(result.Map.Acceptors) != len(topology.Acceptors) {
		t.Fatalf("Apply returned %+v and the error %v, expected only the new acceptors", result, err)
	}
	_, err = waitForGrant()
	f.requireError("Acquire", err, nil)
}

// checkSingleHolder returns an error if both servers get the volume. The first has the map at staleMapFile, and reaches only the first acceptors.
func (f *replacementFixture) checkSingleHolder(staleMapFile string) error {
	current := f.acquire(f.openServer("current", func(settings *volease.Config) { settings.MapFile = f.copyMapFile() }))
	stale := f.openServer("stale", func(settings *volease.Config) {
		settings.MapFile, settings.Harness = staleMapFile, &volease.Harness{}
		settings.Harness.DialContext = makePartitionedDial(f.files.Map.Acceptors)
	})
	ctx, cancel := context.WithTimeout(f.ctx, waitTimeout)
	defer cancel()
	if _, err := stale.Acquire(ctx, f.id); err == nil && current.IsValid() {
		return errors.New("the volume has two holders")
	}
	return nil
}

// A directory that is renamed away and back is as exact a rollback as a block snapshot.
func TestIsolatedRolledBackAcceptorsGrantNothing(t *testing.T) {
	f := newReplacementFixture(t)
	staleMapFile := f.copyMapFile()
	previousPaths := f.replaceStateDirectories()
	f.requireError("Activate", f.files.Activate(f.ctx), nil)
	f.replaceAcceptors()
	f.stopOldAcceptors()
	for index, acceptor := range f.files.Map.Acceptors {
		path := filepath.Clean(f.getStateDirectory(acceptor))
		f.requireError("Rename", errors.Join(os.RemoveAll(path), os.Rename(previousPaths[index], path)), nil)
	}
	f.startDialingAcceptors(f.files.Map.Acceptors, makePartitionedDial(f.files.Map.Acceptors))
	testenv.ExpectFailure(t, 821, f.checkSingleHolder(staleMapFile))
}

func TestRecoveryOfPartitionedAcceptorsGivesNoSecondHolder(t *testing.T) {
	f := newReplacementFixture(t)
	staleMapFile := f.copyMapFile()
	f.stopOldAcceptors()
	f.startDialingAcceptors(f.files.Map.Acceptors, makePartitionedDial(f.files.Map.Acceptors))
	topology := f.prepareNewTopology()
	f.files.Operator.DialContext = makePartitionedDial(topology.Acceptors)
	f.startDialingAcceptors(topology.Acceptors, f.files.Operator.DialContext)
	f.requireError("Release", f.acquire(f.openServerWithSeed("s1", f.copyMapFile(), topology.Acceptors[0])).Release(f.ctx), nil)
	_, err := f.recoverWithoutSurvivor(topology)
	f.requireError("RecoverFromBackup", err, nil)
	testenv.ExpectFailure(t, 822, f.checkSingleHolder(staleMapFile))
}
