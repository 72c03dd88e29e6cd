package main

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func TestOutputDirectoryKeepsOperatorKeys(t *testing.T) {
	saveSigningKey := func(path string) error {
		return keyring.SaveSigningKey(path, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	}
	saveKeyring := keyring.Generate(placement.ClusterID{1}).Save
	for _, test := range []struct {
		name            string
		save            func(string) error
		isBesideRunsMap bool
		isRemoved       bool
	}{
		{"cluster/signing.key", saveSigningKey, false, false},
		{"cluster/keyring.yaml", saveKeyring, false, false},
		{"cluster/new.key", saveSigningKey, true, false},
		{"history/production/keyring.yaml", saveKeyring, false, false},
		{"cluster/keyring.yaml", saveKeyring, true, true},
	} {
		directory := t.TempDir()
		path := filepath.Join(directory, test.name)
		err := errors.Join(os.WriteFile(filepath.Join(directory, lockFileName), nil, 0o600), os.MkdirAll(filepath.Dir(path), 0o700), test.save(path))
		if test.isBesideRunsMap {
			err = errors.Join(err, os.WriteFile(filepath.Join(directory, "cluster/initial.map"), nil, 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
		lock, err := claimOutputDirectory(directory)
		if err == nil {
			err = lock.Close()
		}
		_, statError := os.Stat(path)
		if isRefused := err != nil && strings.Contains(err.Error(), path); isRefused == test.isRemoved || (statError != nil) != test.isRemoved {
			t.Errorf("%s: the claim returned %v and Stat %v, expected removal to be %t", test.name, err, statError, test.isRemoved)
		}
	}
}
