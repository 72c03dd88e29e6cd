package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
)

// releaseVolume is the volume of the directories in testdata. It is replaced because each test has another cluster.
const releaseVolume = "vl1.volume.d6wmaoyaac7324onvgx2zv2csx5lg7bj"

// loadReleaseDirectories gives the first servers directories that the release 4ef5e91 wrote, in this order of events:
//
//   - initialized: a new copy
//   - primary, secondary: both copies after a mirrored write
//   - advancing: the primary after it has stored another generation, which it has not published
//   - sole: the primary after it has written alone
//   - empty: a replacement of the secondary
//   - after-replacement, replacement: the primary and that replacement after its resynchronization
func loadReleaseDirectories(t *testing.T, mode testMode, names ...string) (a, b *testServer) {
	t.Helper()
	v := newTestVolume(t, mode, 4*time.Second)
	for index, name := range names {
		requireError(t, os.CopyFS(v.servers[index].directory, os.DirFS(filepath.Join("testdata", "4ef5e91", name))), nil)
		path := filepath.Join(v.servers[index].directory, volumeFileName)
		data, err := os.ReadFile(path)
		requireError(t, err, nil)
		requireError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte(releaseVolume), []byte(v.id.String())), 0o600), nil)
	}
	a, b = v.servers[0], v.servers[1]
	setMembers(a, b)
	return a, b
}

func TestDirectoriesOfLastReleaseMigrate(t *testing.T) {
	t.Parallel()
	requireTerm := func(a, b *testServer) {
		a.waitForCompleteTerm().requireWrite(0, 1)
		b.requireMembers(a, b)
		a.stopProcess()
		b.waitForTerm().requireBlock(0, 1)
	}
	requireStale := func(a, _ *testServer) { a.requireStale() }
	for _, testCase := range []struct {
		mode            testMode
		candidate, peer string
		check           func(a, b *testServer)
	}{
		{modePair, "initialized", "initialized", requireTerm},
		{modePair, "primary", "secondary", requireTerm},
		{modeLog, "secondary", "primary", requireTerm},
		{modeFiles, "advancing", "secondary", requireTerm},
		{modeLog, "sole", "secondary", requireTerm},
		{modePair, "sole", "empty", requireTerm},
		{modeLog, "replacement", "after-replacement", requireTerm},
		{modePair, "secondary", "sole", requireStale},
		{modeLog, "secondary", "advancing", requireStale},
		{modeLog, "secondary", "empty", (*testServer).requireUnconfirmed},
		{modePair, "after-replacement", "secondary", (*testServer).requireUnconfirmed}, // Bug 441.
	} {
		t.Run(testCase.candidate+" with "+testCase.peer, func(t *testing.T) {
			a, b := loadReleaseDirectories(t, testCase.mode, testCase.candidate, testCase.peer)
			b.openCopy()
			testCase.check(a, b)
		})
	}
}

func TestMigrationKeepsTokenGenerationAndID(t *testing.T) {
	a, _ := loadReleaseDirectories(t, modePair, "sole")
	id := a.openCopy().ID()
	for _, a.mode = range []testMode{modePair, modeFiles, modeLog, modeLog} {
		a.stopProcess()
		c := a.openCopy()
		requireEqual(t, "the ID", c.ID(), id)
		requireEqual(t, "the token", c.fence.Token(), 1799514742827715)
		requireEqual(t, "the generation", c.GetStatus().Generation, volease.Generation{Token: 1799514742827715, Sequence: 3})
		a.requireMembers(a)
	}
}

// The calls are those that a primary of 4ef5e91 makes to resynchronize an empty copy.
func TestUpgradedCopyServesPrimaryOfLastRelease(t *testing.T) {
	a, b := loadReleaseDirectories(t, modePair, "after-replacement", "empty")
	generation := volease.Generation{Token: 1799514742827717, Sequence: 4}
	c := b.openCopy()
	session, err := c.OpenSession(t.Context(), generation.Token)
	requireError(t, err, nil)
	_, err = c.GetGeneration(t.Context())
	requireError(t, err, ErrNoGeneration)
	requireError(t, c.ApplyWrite(session, doNothing), nil)
	requireError(t, c.Promote(t.Context()), ErrRebuilding)
	for _, sent := range []volease.Generation{{}, generation, {}} {
		requireError(t, c.AdoptGeneration(t.Context(), session, sent), nil)
	}
	stored, err := c.GetGeneration(t.Context())
	requireError(t, err, nil)
	requireEqual(t, "the generation", stored, generation)
	a.openCopy()
	b.waitForCompleteTerm()
}
