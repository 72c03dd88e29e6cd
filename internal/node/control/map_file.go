package control

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
)

// ForkedMapSuffix ends the name of a map that ReplaceForkedMapFile has replaced.
const ForkedMapSuffix = ".forked"

// ErrNotMapFile means that StoreMapFile would replace something other than a map of the same cluster.
var ErrNotMapFile = errors.New("exists and is not a map of this cluster")

// LoadMapFile reads the map at path, and checks that it belongs to the client's cluster.
func (c Client) LoadMapFile(path string) (SignedMap, error) {
	document, err := readDocument(path)
	if err != nil {
		return SignedMap{}, err
	}
	return c.VerifyMap(document, path)
}

// LoadNewestMapFile returns the newer of the maps at path and in the file store of an earlier release, and the error of
// the former. Both paths may be empty.
func (c Client) LoadNewestMapFile(path, legacyStorePath string) (stored SignedMap, err error) {
	if path != "" {
		stored, err = c.LoadMapFile(path)
	}
	if legacy, legacyErr := c.LoadMapFile(legacyStorePath); legacyErr == nil {
		newest, _, _ := consensus.State{Current: stored}.AdoptMap(legacy) // After an error, newest has stored.
		stored = newest.Current
	}
	return stored, err
}

// VerifyMap decodes a signed map of the client's cluster. Errors name source.
func (c Client) VerifyMap(document []byte, source string) (SignedMap, error) {
	m, err := placement.VerifyMap(document, c.PublicKey)
	if err != nil {
		return SignedMap{}, fmt.Errorf("%s: %w", source, err)
	}
	if m.ClusterID != c.Keyring.ClusterID {
		return SignedMap{}, fmt.Errorf("%s belongs to cluster %v, the keyring to another cluster, %v", source, m.ClusterID, c.Keyring.ClusterID)
	}
	return SignedMap{Map: m, Document: document}, nil
}

func readDocument(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, placement.MaxMapSize+1))
}

// StoreMapFile durably writes signed to path, unless that has the same version or a descendant. Processes may share path.
func (c Client) StoreMapFile(path string, signed SignedMap) error {
	return atomicfile.WriteSharedIf(path, signed.Document, 0o644, func() (bool, error) { return c.isMapFileOutdated(path, signed) })
}

// ReplaceForkedMapFile is StoreMapFile, but also replaces a map of another chain, which it keeps at path plus ForkedMapSuffix.
func (c Client) ReplaceForkedMapFile(path string, signed SignedMap) error {
	return atomicfile.WriteSharedIf(path, signed.Document, 0o644, func() (bool, error) {
		isOutdated, err := c.isMapFileOutdated(path, signed)
		if !errors.Is(err, placement.ErrForkedChain) {
			return isOutdated, err
		}
		document, err := readDocument(path)
		if err != nil {
			return false, err
		}
		return true, atomicfile.WriteOwned(path+ForkedMapSuffix, document, 0o644)
	})
}

// isMapFileOutdated reports whether path is missing, a damaged map, or an earlier version than signed.
func (c Client) isMapFileOutdated(path string, signed SignedMap) (bool, error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err == nil && !info.Mode().IsRegular() {
		return false, fmt.Errorf("%s %w", path, ErrNotMapFile)
	}
	document, err := readDocument(path)
	if err != nil || bytes.Equal(document, signed.Document) {
		return false, err
	}
	if stored, err := c.VerifyMap(document, path); err == nil {
		if err := placement.CheckSameChain(stored.Map, signed.Map); err != nil {
			return false, fmt.Errorf("%s: %w", path, err)
		}
		return stored.Map.Version < signed.Map.Version, nil
	}
	if !placement.HasMapPrefix(document, signed.Map.ClusterID) {
		return false, fmt.Errorf("%s %w", path, ErrNotMapFile)
	}
	return true, nil
}
