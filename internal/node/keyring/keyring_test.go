package keyring_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

const sampleFile = "testdata/keyring_v1.yaml"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFileFormatVersion1(t *testing.T) {
	member := must(keyring.Load(sampleFile))
	if key, _ := member.FindKey(member.PrimaryID); !bytes.Equal(key.Secret[:], bytes.Repeat([]byte{2}, 32)) || member.ClusterID[15] != 16 {
		t.Errorf("loaded %+v", member)
	}
	reader := must(member.DeriveReader(keyring.ComputeReaderID("vm-host-1")))
	for goldenFile, keys := range map[string]*keyring.Keyring{sampleFile: member, "testdata/reader_v1.yaml": reader} {
		path := filepath.Join(t.TempDir(), "keyring.yaml")
		requireNoError(t, keys.Save(path))
		if diff := cmp.Diff(string(must(os.ReadFile(goldenFile))), string(must(os.ReadFile(path)))); diff != "" {
			t.Errorf("%s (-expected +saved):\n%s", goldenFile, diff)
		}
		if diff := cmp.Diff(keys, must(keyring.Load(goldenFile))); diff != "" {
			t.Errorf("%s (-expected +loaded):\n%s", goldenFile, diff)
		}
		if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
			t.Errorf("mode is %v, expected 0600", mode)
		}
	}
}

func TestLoadErrorsNameTheLineButNoSecret(t *testing.T) {
	sample := string(must(os.ReadFile(sampleFile)))
	for _, test := range []struct{ old, replacement, expected string }{
		{"schema: 1", "schema: 2", ":1: schema: version 2"},
		{"0f10", "0f", ":2: cluster_id: cluster ID"},
		{"primary_key_id: 2", "primary_key_id: 3", ":3: primary_key_id: no key has the ID 3"},
		{"- id: 2", "- id: 1", ":7: keys[1].id: 1 is not a unique"},
		{"AgI=", "", ":8: keys[1].secret: value is not 32 bytes"},
	} {
		path := filepath.Join(t.TempDir(), "keyring.yaml")
		requireNoError(t, os.WriteFile(path, []byte(strings.Replace(sample, test.old, test.replacement, 1)), 0o600))
		if _, err := keyring.Load(path); err == nil || !strings.HasPrefix(err.Error(), path+test.expected) || strings.Contains(err.Error(), "AgIC") {
			t.Errorf("error is %v, expected %s", err, test.expected)
		}
	}
}

func TestNodesOneRotationStepApartAcceptEachOther(t *testing.T) {
	initial := keyring.Generate(placement.ClusterID{1})
	added, newID, err := initial.AddKey()
	requireNoError(t, err)
	used := must(added.UseKey(newID))
	steps := []*keyring.Keyring{initial, added, used, must(used.RemoveKey(initial.PrimaryID))}
	isAccepted := func(sender, receiver *keyring.Keyring) bool {
		sent, _ := sender.FindKey(sender.PrimaryID)
		known, found := receiver.FindKey(sender.PrimaryID)
		return found && known == sent
	}
	for i := range 3 {
		if !isAccepted(steps[i], steps[i+1]) || !isAccepted(steps[i+1], steps[i]) {
			t.Errorf("nodes at steps %d and %d refuse each other", i, i+1)
		}
	}
	if isAccepted(initial, steps[3]) || added.Keys[0].Secret == added.Keys[1].Secret {
		t.Error("the old secret is still accepted after the rotation")
	}
}

func TestInvalidEditsAreRefused(t *testing.T) {
	member := must(keyring.Load(sampleFile))
	reader, full := must(member.DeriveReader(7)), member
	for len(full.Keys) < keyring.MaxKeyCount {
		full, _, _ = full.AddKey()
	}
	getError := func(_ *keyring.Keyring, err error) error { return err }
	_, _, fullErr := full.AddKey()
	_, _, readerErr := reader.AddKey()
	for description, err := range map[string]error{
		"add to a full keyring":  fullErr,
		"add to a credential":    readerErr,
		"use an unknown key":     getError(member.UseKey(3)),
		"remove an unknown key":  getError(member.RemoveKey(3)),
		"remove the primary key": getError(member.RemoveKey(2)),
		"derive from a reader":   getError(reader.DeriveReader(8)),
		"derive reader 0":        getError(member.DeriveReader(0)),
	} {
		if err == nil {
			t.Errorf("%s: no error", description)
		}
	}
}

func TestSigningKeyRoundTrip(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "signing.key"), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	requireNoError(t, keyring.SaveSigningKey(path, key))
	if !key.Equal(must(keyring.LoadSigningKey(path))) || must(os.Stat(path)).Mode().Perm() != 0o600 {
		t.Error("the loaded key differs, or its mode is not 0600")
	}
	if _, err := keyring.LoadSigningKey(sampleFile); err == nil {
		t.Error("a keyring was accepted as a signing key")
	}
}

func TestWatchFileReportsEachChangeAndErrorOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, initial := filepath.Join(t.TempDir(), "keyring.yaml"), must(keyring.Load(sampleFile))
		requireNoError(t, initial.Save(path))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		changes, failures := make(chan *keyring.Keyring, 8), make(chan error, 8)
		go keyring.WatchFile(ctx, path, func(k *keyring.Keyring) { changes <- k }, func(err error) { failures <- err })
		synctest.Wait()

		rotated := must(initial.UseKey(1))
		for _, step := range []struct {
			description string
			edit        func() error
			expected    *keyring.Keyring // nil for an error
		}{
			{"no edit", func() error { return nil }, initial},
			{"new primary key", func() error { return rotated.Save(path) }, rotated},
			{"truncated file", func() error { return os.Truncate(path, 60) }, nil},
			{"missing file", func() error { return os.Remove(path) }, nil},
			{"FIFO", func() error { return syscall.Mkfifo(path, 0o600) }, nil},
			{"other cluster", func() error { return keyring.Generate(placement.ClusterID{9}).Save(path) }, nil},
			{"read-only credential", func() error { return must(initial.DeriveReader(7)).Save(path) }, nil},
			{"reused key ID", func() error { return keyring.Generate(initial.ClusterID).Save(path) }, nil},
			{"reused ID of an accepted key", func() error {
				reused := *rotated
				reused.Keys = slices.Clone(rotated.Keys)
				reused.Keys[1].Secret[0]++
				return reused.Save(path)
			}, nil},
			{"repaired file", func() error { return initial.Save(path) }, initial},
		} {
			requireNoError(t, step.edit())
			time.Sleep(3 * keyring.PollInterval) // simulated time
			synctest.Wait()
			if len(changes)+len(failures) != 1 {
				t.Fatalf("%s: %d changes and %d errors, expected one call", step.description, len(changes), len(failures))
			}
			var actual *keyring.Keyring
			var err error
			select {
			case actual = <-changes:
			case err = <-failures:
			}
			if diff := cmp.Diff(step.expected, actual); diff != "" {
				t.Errorf("%s: error %v, difference:\n%s", step.description, err, diff)
			}
		}
	})
}
