// Package config reads and writes the node configuration file, which storage servers,
// acceptors, lookup clients and operator commands share.
//
// [Load] checks the form of every value that is present. Each user of a [Node] checks that
// the values it needs are present, because a flag or a variable may supply them later.
package config

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/support/atomicfile"
	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

// Schema is the version of the node configuration file format.
const Schema = 1

// MaxAddressCount bounds the list of seed acceptors.
const MaxAddressCount = 1024

// Node is one node's configuration. Every field is optional in the file.
type Node struct {
	// Name identifies a storage server in lookups, or an acceptor in the map.
	Name string `yaml:"name,omitempty"`
	// Location is [zone/][pod/]rack.
	Location string `yaml:"location,omitempty"`
	// Listen is the base address IP:PORT. Port 0 selects free ports.
	Listen string `yaml:"listen,omitempty"`
	// AdvertisedAddress is the base address IP:PORT at which lookups reach a storage server.
	AdvertisedAddress string `yaml:"advertised_address,omitempty"`
	// ServiceAddress is where a storage server serves its own clients. Lookups return it.
	ServiceAddress string `yaml:"service_address,omitempty"`
	// ClusterPublicKey verifies maps; see placement.ParsePublicKey.
	ClusterPublicKey string `yaml:"cluster_public_key,omitempty"`
	KeyringFile      string `yaml:"keyring_file,omitempty"`
	// MapFile is a signed map to start with. Clients and controllers keep it current.
	MapFile string `yaml:"map_file,omitempty"`
	// Acceptors lists HOST:PORT of acceptors to fetch the map from.
	Acceptors []string `yaml:"acceptors,omitempty"`
	// InventoryFile lists the volumes. Commands use a file beside the configuration if it is empty.
	InventoryFile string `yaml:"inventory_file,omitempty"`
	// StateDirectory is where an acceptor stores the map and its votes on the next one.
	StateDirectory string `yaml:"state_directory,omitempty"`
	// EphemeralState permits state directories on tmpfs and overlayfs, for development clusters.
	EphemeralState bool `yaml:"ephemeral_state,omitempty"`
	// MetricsListen is the TCP address of the metrics and health endpoints.
	MetricsListen string `yaml:"metrics_listen,omitempty"`

	// SigningKeyFile is the operator's key, for commands that change the map.
	SigningKeyFile string `yaml:"signing_key_file,omitempty"`
	// TopologyFile is the topology that operator commands apply.
	TopologyFile string `yaml:"topology_file,omitempty"`
	// MapStore is from releases that had a map store.
	MapStore MapStore `yaml:"map_store,omitempty"`
}

// MapStore located the newest map. The migration reads File, and nothing uses Etcd.
type MapStore struct {
	File string         `yaml:"file,omitempty"`
	Etcd map[string]any `yaml:"etcd,omitempty"`
}

type nodeFile struct {
	Schema int `yaml:"schema"`
	Node   `yaml:",inline"`
}

// Load reads and validates the file at path. Relative paths in it are resolved against the
// file's directory.
func Load(path string) (Node, error) {
	var file nodeFile
	document, err := yamlfile.Load(path, &file)
	if err != nil {
		return Node{}, err
	}
	if err := cmp.Or(yamlfile.CheckSchema(file.Schema, Schema), file.Validate()); err != nil {
		return Node{}, document.LocateError(err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Node{}, err
	}
	return file.ResolvePaths(directory), nil
}

// ResolvePaths returns n with its relative paths resolved against directory.
func (n Node) ResolvePaths(directory string) Node {
	for _, path := range []*string{
		&n.KeyringFile, &n.MapFile, &n.InventoryFile, &n.StateDirectory, &n.SigningKeyFile, &n.TopologyFile,
		&n.MapStore.File,
	} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
	return n
}

// Save writes n to the file at path.
func (n Node) Save(path string) error {
	data, err := yamlfile.Marshal(nodeFile{Schema: Schema, Node: n})
	if err != nil {
		return err
	}
	return atomicfile.Write(path, data, 0o644)
}

// Validate returns a *yamlfile.Error for the first value that is present and malformed.
func (n Node) Validate() error {
	for _, field := range []struct {
		key, value string
		validate   func(string) error
	}{
		{"name", n.Name, ValidateName},
		{"location", n.Location, placement.ValidateLocation},
		{"listen", n.Listen, validateBaseAddress},
		{"advertised_address", n.AdvertisedAddress, validateAdvertisedAddress},
		{"service_address", n.ServiceAddress, validateServiceAddress},
		{"cluster_public_key", n.ClusterPublicKey, validatePublicKey},
		{"metrics_listen", n.MetricsListen, validateHostPort},
	} {
		if field.value == "" {
			continue
		}
		if err := field.validate(field.value); err != nil {
			return yamlfile.FieldErrorf(field.key, "%w", err)
		}
	}
	if len(n.Acceptors) > MaxAddressCount {
		return yamlfile.FieldErrorf("acceptors", "found %d addresses, the limit is %d", len(n.Acceptors), MaxAddressCount)
	}
	for i, address := range n.Acceptors {
		if err := validateHostPort(address); err != nil {
			return yamlfile.FieldErrorf(fmt.Sprintf("acceptors[%d]", i), "%w", err)
		}
	}
	return nil
}

// ValidateName checks a node's name: 1 to 63 bytes of printable UTF-8 without whitespace.
func ValidateName(name string) error { return placement.ValidateNodeName(name) }

func validateBaseAddress(address string) error {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return fmt.Errorf("%.80q is not IP:PORT, such as 10.0.0.5:7400, 0.0.0.0:0 or [fd00::5]:7400", address)
	}
	return placement.RejectLinkLocal(parsed.Addr())
}

func validateAdvertisedAddress(text string) error {
	const maxBasePort = 65533
	address, err := netip.ParseAddrPort(text)
	if err != nil || address.Port() == 0 || address.Port() > maxBasePort || address.Addr().Zone() != "" || address.Addr().IsMulticast() {
		return fmt.Errorf("%.80q is not IP:PORT with a unicast IP, no zone and a port from 1 to %d", text, maxBasePort)
	}
	return placement.RejectLinkLocal(address.Addr())
}

func validateServiceAddress(text string) error {
	isInvalid := func(character rune) bool { return character <= ' ' || character > '~' }
	if len(text) > wire.MaxServiceAddressLength || strings.ContainsFunc(text, isInvalid) {
		return fmt.Errorf("%.80q is not 1 to %d bytes of printable ASCII without spaces", text, wire.MaxServiceAddressLength)
	}
	return nil
}

func validatePublicKey(text string) error {
	_, err := placement.ParsePublicKey(text)
	return err
}

func validateHostPort(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%.80q is not HOST:PORT", address)
	}
	return nil
}
