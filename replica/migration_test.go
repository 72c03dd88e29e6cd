package replica

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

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

// loadSoleCopyOfRelease gives a the files of a host of d0ca6e42, and b the directory of a copy without a state file. Both
// have got a write to region 0, and then a alone one to region 2.
func loadSoleCopyOfRelease(t *testing.T) (a, b *testServer) {
	t.Helper()
	v := newTestVolume(t, modeLog, 4*time.Second)
	a, b = v.servers[0], v.servers[1]
	b.mode = modeFiles
	for s, name := range map[*testServer]string{a: "sole", b: "secondary"} {
		requireError(t, os.CopyFS(s.directory, os.DirFS(filepath.Join("testdata", "d0ca6e42", name))), nil)
		requireError(t, os.Remove(filepath.Join(s.directory, volumeFileName)), nil) // It names a volume of another cluster.
	}
	requireError(t, os.WriteFile(a.hostConfig.StateFile, readTestFile(t, releaseStateFile), 0o600), nil)
	setMembers(a, b)
	return a, b
}

const releaseStateFile = "testdata/d0ca6e42/state.db"

func TestStateFileOfReleaseMigrates(t *testing.T) {
	const token = 1799575989086410
	a, b := loadSoleCopyOfRelease(t)
	for range 2 {
		for s, sequence := range map[*testServer]uint64{a: 2, b: 1} {
			c := s.openCopy()
			requireEqual(t, "the token", c.fence.Token(), token)
			requireEqual(t, "the generation", c.GetStatus().Generation, volease.Generation{Token: token, Sequence: sequence})
			requireEqual(t, "the last write", c.counter.getValue().Begun, position{token, sequence})
			s.stopProcess()
		}
	}
	b.openCopy()
	a.waitForCompleteTerm()
	requireEqual(t, "the copied blocks", a.copiedBlocks.Load(), 0b110011)
	a.stopProcess()
	_, err := bbolt.Open(a.hostConfig.StateFile, 0o600, nil) // A downgrade begins with this call.
	requireError(t, err, bolterrors.ErrInvalid)
}

func TestLargeBoltFileMigrates(t *testing.T) {
	t.Parallel()
	path, expected := filepath.Join(t.TempDir(), "state"), logValues{}
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	requireError(t, err, nil)
	for round := range 3 {
		requireError(t, database.Update(func(transaction *bbolt.Tx) error {
			bucket, err := transaction.CreateBucketIfNotExists([]byte(boltBucketName))
			for index := 0; index < 2000 && err == nil; index += 1 + round {
				key := fmt.Sprint("state/", index)
				expected[key] = bytes.Repeat([]byte{byte(round)}, 1+index*index%6000)
				err = bucket.Put([]byte(key), expected[key])
			}
			return err
		}), nil)
	}
	requireError(t, database.Close(), nil)
	log, err := openStateLog(path)
	requireError(t, err, nil)
	requireEqual(t, "the equality of the values", reflect.DeepEqual(log.values, expected), true)
	requireError(t, log.close(), nil)
}

// Bug 700. The records of that format have no checksums, so a flipped bit must only cause no panic.
func TestDamagedBoltFileGivesNoEarlierCommit(t *testing.T) {
	t.Parallel()
	data := readTestFile(t, releaseStateFile)
	expected, err := decodeBoltFile(data)
	requireError(t, err, nil)
	for d := range listDamages(data, kindZero, kindTruncation) {
		values, err := decodeBoltFile(d.applyTo(data))
		for key, value := range values {
			if err == nil && json.Valid(value) && !bytes.Equal(value, expected[key]) {
				t.Fatalf("%s gives %s for %q, expected %s", d, value, key, expected[key])
			}
		}
	}
	for bit := range 8 * len(data) {
		if bit/8%fileBlockSize < 128 {
			data[bit/8] ^= 1 << (bit % 8)
			_, _ = decodeBoltFile(data)
			data[bit/8] ^= 1 << (bit % 8)
		}
	}
}
