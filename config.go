package volease

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"time"

	"github.com/jinhae-cloud/volease/internal/config"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/platform"
)

// Config describes one client. `volease cluster init` writes it as a file for LoadConfig.
type Config struct {
	// Name is what lookups return for this server: 1 to 63 bytes without whitespace. The default
	// is the host name.
	Name string
	// Location is this server's [zone/][pod/]rack. It is optional.
	Location string
	// Listen is the base address IP:PORT; the client uses three consecutive UDP ports. The default
	// is all interfaces and free ports.
	Listen string
	// ClusterPublicKey verifies cluster maps.
	ClusterPublicKey string
	// KeyringFile holds the members' keyring, or a read-only credential. Changes to the file take
	// effect within 5 s.
	KeyringFile string
	// MapFile is a cluster map to start with. It may be out of date.
	MapFile string
	// Acceptors lists HOST:PORT of acceptors from which to fetch the map. It or MapFile is required.
	Acceptors []string
	// KeepAliveTimeout, if positive, suspends all renewals and acquisitions whenever
	// Client.KeepAlive has not been called for that long, so that a hung server loses its leases.
	KeepAliveTimeout time.Duration
	// Logger receives events about maps and keys. The lease path does not log. Nil discards them.
	Logger *slog.Logger
	// Harness is for volease-bench. Leave it nil.
	Harness *Harness
}

// Harness lets volease-bench inject faults and record a complete history. Its functions run on the
// client's event loop, before another node can observe the change, and must not block.
type Harness struct {
	platform.Platform
	// OnDeadline receives every value that Lease.Deadline takes, the first one included.
	OnDeadline func(lease *Lease, deadline Instant)
	// OnEnded is called when a granted lease has ended.
	OnEnded func(lease *Lease)
}

// LoadConfig reads a node configuration file.
func LoadConfig(path string) (Config, error) {
	node, err := config.Load(path)
	if err != nil {
		return Config{}, err
	}
	return Config{
		Name: node.Name, Location: node.Location, Listen: node.Listen, ClusterPublicKey: node.ClusterPublicKey,
		KeyringFile: node.KeyringFile, MapFile: node.MapFile, Acceptors: node.Acceptors,
	}, nil
}

// complete fills in the defaults and validates c.
func (c *Config) complete() error {
	if c.Name == "" {
		hostName, err := os.Hostname()
		if err != nil {
			return fmt.Errorf("name is not set, and the host name is unavailable: %w", err)
		}
		c.Name = hostName
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Harness == nil {
		c.Harness = &Harness{}
	}
	switch {
	case c.ClusterPublicKey == "":
		return errors.New("cluster_public_key is required")
	case c.KeyringFile == "":
		return errors.New("keyring_file is required")
	case c.MapFile == "" && len(c.Acceptors) == 0:
		return errors.New("map_file or acceptors is required")
	case c.KeepAliveTimeout < 0:
		return fmt.Errorf("KeepAliveTimeout %s is negative", c.KeepAliveTimeout)
	}
	return config.Node{
		Name: c.Name, Location: c.Location, Listen: c.Listen, ClusterPublicKey: c.ClusterPublicKey, Acceptors: c.Acceptors,
	}.Validate()
}

// chooseListenAddress returns Listen, or the wildcard address that can reach every acceptor.
func (c *Config) chooseListenAddress(clusterMap *placement.Map) (netip.AddrPort, error) {
	if c.Listen != "" {
		return netip.ParseAddrPort(c.Listen)
	}
	for _, acceptor := range clusterMap.Acceptors {
		if !acceptor.Address.Addr().Is4() {
			return netip.AddrPortFrom(netip.IPv6Unspecified(), 0), nil
		}
	}
	return netip.AddrPortFrom(netip.IPv4Unspecified(), 0), nil
}
