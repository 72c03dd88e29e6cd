package acceptornode

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestStalledWriteKeepsNoMapFromComingIntoForce(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	writeStarted, diskRecovered := make(chan struct{}, 2), make(chan struct{})
	recoverDisk := sync.OnceFunc(func() { close(diskRecovered) })
	defer recoverDisk()
	c.configs[0].Platform.WriteFile = func(path string, data []byte, mode fs.FileMode) error {
		writeStarted <- struct{}{}
		<-diskRecovered
		return atomicfile.WriteOwned(path, data, mode)
	}
	node := c.restartNode(0)
	m := c.first
	deriveNextMap := func() control.SignedMap {
		var err error
		m, err = m.DeriveNext(func(*placement.Map) {})
		requireNoError(t, err)
		return control.SignedMap{Map: m, Document: placement.SignMap(m, c.operator.SigningKey)}
	}
	requireNoError(t, node.observeMap(deriveNextMap()))
	<-writeStarted
	requireErrorIs(t, backend{node}.AcceptPush(deriveNextMap()), errStalledWrite)
	if status := getStatus(t, node); status.MapVersion != 3 || status.StoredVersion != 1 {
		t.Fatalf("version %d is in force and version %d is stored, expected 3 and 1", status.MapVersion, status.StoredVersion)
	}
	testenv.WaitUntil(t, waitTimeout, "the status reports the stalled write", func() bool {
		return strings.Contains(getStatus(t, node).Describe(), errStalledWrite.Error())
	})
	recoverDisk()
	testenv.WaitUntil(t, waitTimeout, "version 3 is stored", func() bool {
		status := getStatus(t, node)
		return status.StoredVersion == 3 && status.StoreError == ""
	})
}

func TestFailedRemovalOfProvisionalMarkIsReported(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.stopNodes(0)
	requireNoError(t, os.MkdirAll(filepath.Join(c.configs[0].StateDirectory, provisionalFileName, "entry"), 0o700))
	node := c.restartNode(0)
	requireErrorIs(t, backend{node}.AcceptPush(node.maps.getView().current), syscall.ENOTEMPTY)
	if description := getStatus(t, node).Describe(); !strings.Contains(description, "cannot remove the provisional mark") {
		t.Errorf("the state is %q, expected it to name the failed removal", description)
	}
}
