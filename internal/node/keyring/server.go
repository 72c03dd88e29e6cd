package keyring

import (
	"fmt"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// IsMember reports whether k has the acceptors' secrets.
func (k *Keyring) IsMember() bool { return k.ReaderID == 0 && k.ServerID == 0 }

// GetCredentialID returns the reader ID or the server ID, or 0 for a member's keyring.
func (k *Keyring) GetCredentialID() uint64 { return k.ReaderID | k.ServerID }

// DeriveServer returns the credential of the server called name.
func (k *Keyring) DeriveServer(name string) (*Keyring, error) {
	if !k.IsMember() {
		return nil, ErrNotMember
	}
	if err := placement.ValidateNodeName(name); err != nil {
		return nil, fmt.Errorf("server name: %w", err)
	}
	server := &Keyring{ClusterID: k.ClusterID, PrimaryID: k.PrimaryID, ServerName: name, ServerID: ComputeServerID(name)}
	for _, key := range k.Keys {
		server.Keys = append(server.Keys, Key{ID: key.ID, Secret: DeriveServerSecret(key.Secret, server.ServerID)})
	}
	return server, nil
}

// DeriveFor returns the keys of the members' keyring k for the role and the identity of other.
func (k *Keyring) DeriveFor(other *Keyring) (*Keyring, error) {
	switch {
	case other.IsReadOnly():
		return k.DeriveReader(other.ReaderID)
	case !other.IsMember():
		return k.DeriveServer(other.ServerName)
	case !k.IsMember():
		return nil, ErrNotMember
	}
	return k, nil
}

// ComputeServerID returns the non-zero ID for a server's name. It differs from that of a reader with the same name.
func ComputeServerID(name string) uint64 { return ComputeReaderID("server\x00" + name) }

// DeriveServerSecret returns the secret that serverID uses instead of the member secret.
func DeriveServerSecret(secret [32]byte, serverID uint64) [32]byte {
	return deriveSecret("volease server secret v1", secret, serverID)
}
