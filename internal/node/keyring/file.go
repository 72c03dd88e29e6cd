package keyring

import (
	"context"
	"encoding/base64"
	"fmt"
	"reflect"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

// Schema is the version of the keyring file format.
const Schema = 1

const secretFileMode = 0o600

type keyringFile struct {
	Schema     int                 `yaml:"schema"`
	ClusterID  placement.ClusterID `yaml:"cluster_id"`
	ReaderID   uint64              `yaml:"reader_id,omitempty"`
	ServerName string              `yaml:"server_name,omitempty"`
	PrimaryID  uint32              `yaml:"primary_key_id"`
	Keys       []keyEntry          `yaml:"keys"`
}

type keyEntry struct {
	ID     uint32 `yaml:"id"`
	Secret string `yaml:"secret"`
}

// Load reads and validates the keyring file at path.
func Load(path string) (*Keyring, error) {
	var file keyringFile
	document, err := yamlfile.Load(path, &file)
	if err != nil {
		return nil, err
	}
	keyring, err := file.convertToKeyring()
	return keyring, document.LocateError(err)
}

func (f *keyringFile) convertToKeyring() (*Keyring, error) {
	if err := yamlfile.CheckSchema(f.Schema, Schema); err != nil {
		return nil, err
	}
	if f.ClusterID == (placement.ClusterID{}) {
		return nil, yamlfile.FieldErrorf("cluster_id", "value is missing")
	}
	if len(f.Keys) > MaxKeyCount {
		return nil, yamlfile.FieldErrorf("keys", "found %d keys, the limit is %d", len(f.Keys), MaxKeyCount)
	}
	keyring := &Keyring{ClusterID: f.ClusterID, PrimaryID: f.PrimaryID, ReaderID: f.ReaderID}
	if f.ServerName != "" {
		if err := placement.ValidateNodeName(f.ServerName); err != nil {
			return nil, yamlfile.FieldErrorf("server_name", "%w", err)
		}
		if f.ReaderID != 0 {
			return nil, yamlfile.FieldErrorf("server_name", "a credential cannot also have a reader_id")
		}
		keyring.ServerName = f.ServerName
		keyring.ServerID = ComputeServerID(f.ServerName)
	}
	for i, entry := range f.Keys {
		if _, exists := keyring.FindKey(entry.ID); exists || entry.ID == 0 {
			return nil, yamlfile.FieldErrorf(fmt.Sprintf("keys[%d].id", i), "%d is not a unique positive integer", entry.ID)
		}
		key := Key{ID: entry.ID}
		secret, err := base64.StdEncoding.DecodeString(entry.Secret)
		if err != nil || len(secret) != len(key.Secret) {
			return nil, yamlfile.FieldErrorf(fmt.Sprintf("keys[%d].secret", i), "value is not %d bytes in base64", len(key.Secret))
		}
		copy(key.Secret[:], secret)
		keyring.Keys = append(keyring.Keys, key)
	}
	if _, exists := keyring.FindKey(f.PrimaryID); !exists {
		return nil, yamlfile.FieldErrorf("primary_key_id", "no key has the ID %d", f.PrimaryID)
	}
	return keyring, nil
}

// Save atomically replaces the file at path. Only its owner can read a new file.
func (k *Keyring) Save(path string) error {
	file := keyringFile{Schema: Schema, ClusterID: k.ClusterID, ReaderID: k.ReaderID, ServerName: k.ServerName, PrimaryID: k.PrimaryID}
	for _, key := range k.Keys {
		file.Keys = append(file.Keys, keyEntry{ID: key.ID, Secret: base64.StdEncoding.EncodeToString(key.Secret[:])})
	}
	data, err := yamlfile.Marshal(file)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, data, secretFileMode)
}

// CompareAndSwap saves next, and returns true, only if path still contains previous.
func CompareAndSwap(ctx context.Context, path string, previous, next *Keyring) (bool, error) {
	lock, err := atomicfile.LockDirectory(ctx, path)
	if err != nil {
		return false, err
	}
	defer lock.Close()
	current, err := Load(path)
	if err != nil || !reflect.DeepEqual(current, previous) {
		return false, err
	}
	return true, next.Save(path)
}
