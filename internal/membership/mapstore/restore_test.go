package mapstore

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func requireNoErrors(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestFileStoreNoticesCopyAndRestore(t *testing.T) {
	directory, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	path := filepath.Join(directory, "map.store")
	store := NewFile(path)
	requireOrigin := func(store Store, expected Origin) {
		t.Helper()
		if origin, err := store.GetOrigin(t.Context()); err != nil || origin != expected {
			t.Fatalf("GetOrigin returned %d, %v, expected %d", origin, err, expected)
		}
	}
	requireNoErrors(t, store.Swap(t.Context(), nil, []byte("1")))
	requireOrigin(store, OriginUnknown)
	requireNoErrors(t, store.Swap(t.Context(), []byte("1"), []byte("2")), os.Chmod(path, 0o600), os.CopyFS(backup, os.DirFS(directory)))
	requireOrigin(store, OriginOriginal)
	requireOrigin(NewFile(filepath.Join(backup, "map.store")), OriginCopy)
	requireNoErrors(t, os.WriteFile(path, []byte("1"), 0o600))
	requireOrigin(store, OriginCopy)
	requireNoErrors(t, store.MarkOriginal(t.Context(), []byte("2")))
	requireOrigin(store, OriginCopy)
	requireNoErrors(t, store.MarkOriginal(t.Context(), []byte("1")))
	requireOrigin(store, OriginOriginal)
}

func TestFileStoreNoticesBackupOfHardLinks(t *testing.T) {
	directory, backup := t.TempDir(), t.TempDir()
	store := NewFile(filepath.Join(directory, "map.store"))
	requireNoErrors(t, store.Swap(t.Context(), nil, []byte("1")), store.MarkOriginal(t.Context(), []byte("1")))
	for _, name := range []string{"map.store", "map.store.origin"} {
		requireNoErrors(t, os.Link(filepath.Join(directory, name), filepath.Join(backup, name)))
	}
	requireNoErrors(t, store.Swap(t.Context(), []byte("1"), []byte("2")))
	if origin, err := NewFile(filepath.Join(backup, "map.store")).GetOrigin(t.Context()); err != nil || origin != OriginCopy {
		t.Fatalf("GetOrigin of the backup returned %d, %v, expected OriginCopy", origin, err)
	}
}

func TestSecondAccountCommitsToFileStore(t *testing.T) {
	if os.Geteuid() != 0 {
		testenv.SkipUnlessCI(t, "only root can act as a second account")
	}
	directory := testenv.CreateShortDirectory(t)
	store := NewFile(filepath.Join(directory, "map.store"))
	requireNoErrors(t, os.Chmod(directory, 0o777), store.Swap(t.Context(), nil, []byte("1")), store.MarkOriginal(t.Context(), []byte("1")))
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, and has no CAP_CHOWN until then.
		const nobody = 65534
		result <- errors.Join(unix.Setfsuid(nobody), store.Swap(t.Context(), []byte("1"), []byte("2")))
	}()
	requireNoErrors(t, <-result, store.Swap(t.Context(), []byte("2"), []byte("3")))
}

// Earlier builds compared a digest in a second key, which a pipe into etcdctl gave a trailing newline.
func TestEtcdStoreAcceptsMapThatAnOperatorPut(t *testing.T) {
	t.Parallel()
	store, err := OpenEtcd(config.Etcd{Endpoints: []string{testenv.StartEtcd(t).Endpoint}})
	requireNoErrors(t, err)
	defer store.Close()
	_, mapErr := store.clients[0].Put(t.Context(), "/volease/map", "restored")
	_, digestErr := store.clients[0].Put(t.Context(), "/volease/sha256", "digest\n")
	requireNoErrors(t, mapErr, digestErr, store.Swap(t.Context(), []byte("restored"), []byte("next")))
}

func TestEtcdStoreSkipsMemberWithoutQuorum(t *testing.T) {
	t.Parallel()
	healthy := testenv.StartEtcd(t)
	address, peerURL := testenv.FindFreeAddress(t).String(), "http://"+testenv.FindFreeAddress(t).String()
	arguments := []string{
		"--data-dir", t.TempDir(), "--name", "isolated", "--listen-client-urls", "http://" + address, "--advertise-client-urls", "http://" + address,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
	}
	// The member serves clients after it has had a quorum, which it loses with the addition of a member that never starts.
	testenv.StartProcess(t, exec.Command(testenv.RequireProgram(t, "etcd"), append(arguments, "--initial-cluster", "isolated="+peerURL)...))
	testenv.WaitUntil(t, time.Minute, "the second etcd listens", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	isolated, err := OpenEtcd(config.Etcd{Endpoints: []string{"http://" + address}})
	requireNoErrors(t, err)
	defer isolated.Close()
	requireNoErrors(t, isolated.Swap(t.Context(), nil, []byte("isolated")))
	_, err = isolated.clients[0].MemberAdd(t.Context(), []string{"http://" + testenv.FindFreeAddress(t).String()})
	requireNoErrors(t, err)

	store := openStore(t, config.MapStore{Etcd: config.Etcd{Endpoints: []string{"http://" + address, healthy.Endpoint}}})
	requireNoErrors(t, store.Swap(t.Context(), nil, []byte("0")))
	for range 4 {
		requireNoErrors(t, incrementCounter(t.Context(), store))
	}
}

func TestInterruptedSwapKeepsOnlyOriginalStoreOriginal(t *testing.T) {
	directory, copied, linked := t.TempDir(), t.TempDir(), t.TempDir()
	store := NewFile(filepath.Join(directory, "map.store"))
	requireNoErrors(t, store.Swap(t.Context(), nil, []byte("1")), store.MarkOriginal(t.Context(), []byte("1")))
	// A directory at originPath stops Swap between its rename of the store and its write of that path.
	originPath, savedPath := store.getOriginPath(), filepath.Join(t.TempDir(), "origin")
	requireNoErrors(t, os.Rename(originPath, savedPath), os.Mkdir(originPath, 0o700))
	if err := store.Swap(t.Context(), []byte("1"), []byte("2")); err == nil {
		t.Fatal("Swap returned nil, expected a failed write of originPath")
	}
	requireNoErrors(t, os.Remove(originPath), os.Rename(savedPath, originPath), os.CopyFS(copied, os.DirFS(directory)))
	entries, err := os.ReadDir(directory)
	requireNoErrors(t, err)
	for _, entry := range entries {
		requireNoErrors(t, os.Link(filepath.Join(directory, entry.Name()), filepath.Join(linked, entry.Name())))
	}
	if origin, err := store.GetOrigin(t.Context()); err != nil || origin != OriginOriginal {
		t.Fatalf("GetOrigin returned %d, %v, expected OriginOriginal", origin, err)
	}
	for _, backup := range []string{copied, linked} {
		if origin, err := NewFile(filepath.Join(backup, "map.store")).GetOrigin(t.Context()); err != nil || origin != OriginCopy {
			t.Fatalf("GetOrigin of backup %s returned %d, %v, expected OriginCopy", backup, origin, err)
		}
	}
	requireNoErrors(t, store.Swap(t.Context(), []byte("2"), []byte("3")))
}
