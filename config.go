package volease

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/platform"
)

// Config describes one client. `volease cluster init` writes it as a file for LoadConfig.
type Config struct {
	// Name is what lookups return for this server: 1 to 63 bytes without whitespace. The default
	// is the name in a server credential, which permits no other, or else the host name.
	Name string
	// Location is this server's [zone/][pod/]rack. It is optional.
	Location string
	// Listen is the base address IP:PORT; the client uses three consecutive UDP ports. The default
	// is all interfaces and free ports.
	Listen string
	// AdvertisedAddress is the base address IP:PORT at which lookups reach this server, if NAT makes it
	// differ from Listen. The IP 0.0.0.0 or :: means the source IP that the acceptors see, which is the default.
	AdvertisedAddress string
	// ServiceAddress, if set, is where the application serves its own clients, such as "10.0.0.5:10809" or a URL:
	// at most 128 bytes of printable ASCII without spaces. Lookups and watches return it unchanged.
	ServiceAddress string
	// ClusterPublicKey verifies cluster maps.
	ClusterPublicKey string
	// KeyringFile holds the members' keyring, a server credential or a read-only credential. Changes to its
	// keys take effect within 5 s.
	KeyringFile string
	// MapFile is a cluster map to start with. It may be missing or out of date, and the client writes newer maps to it.
	// A newer map in it takes effect within 2 s.
	MapFile string
	// Acceptors lists HOST:PORT of acceptors from which to fetch the map. It or MapFile is required.
	Acceptors []string
	// File, if set, is the configuration file. Acceptors that are added to it take effect within 2 s. LoadConfig sets it.
	File string
	// KeepAliveTimeout, if positive, suspends all renewals and acquisitions whenever
	// Client.KeepAlive has not been called for that long, so that a hung server loses its leases.
	KeepAliveTimeout time.Duration
	// FailoverTimeout, if positive, lets the leases move that soon after this process hangs, dies or is cut off, instead
	// of after the lease duration. Use DefaultFailoverTimeout; the range is 300 ms to 5 s. A lease can then be
	// suspended: IsValid is false, and later true again. Only the program can know that it handles that, so LoadConfig
	// never sets this field.
	FailoverTimeout time.Duration
	// SoleWriterFile, if set, states that nothing acts under this client's leases once its process has exited. It is
	// the path of a file, such as /run/storage/volease.owner, that Open locks until the process exits, even after
	// Close. The next Open with that path, or ReleaseExited, then releases the leases at once.
	SoleWriterFile string
	// Logger receives events about maps and keys, on a separate goroutine. If it blocks, events are
	// dropped, and Close waits for it at most 1 s. Nil discards them.
	Logger *slog.Logger
	// Harness is for volease-bench. Leave it nil.
	Harness *Harness
}

// Harness lets volease-bench inject faults and record a complete history. Its functions run on the
// client's event loop, before another node can observe the change, and must not block.
type Harness struct {
	platform.Platform
	// OnDeadline receives every value that Lease.Expiry takes, the first one included.
	OnDeadline func(lease *Lease, deadline Instant)
	// With a FailoverTimeout, Lease.Deadline is max(fixedUntil, min(limit, deadline)) for the latest arguments of
	// OnValidity and OnLiveness.
	OnValidity func(lease *Lease, fixedUntil, limit Instant)
	OnLiveness func(deadline Instant)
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
		KeyringFile: node.KeyringFile, MapFile: node.MapFile, Acceptors: node.Acceptors, AdvertisedAddress: node.AdvertisedAddress,
		ServiceAddress: node.ServiceAddress, File: path,
	}, nil
}

// complete fills in the defaults and validates c.
func (c *Config) complete() error {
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
	case c.FailoverTimeout != 0 && (c.FailoverTimeout < timing.MinFailoverTimeout || c.FailoverTimeout > timing.MaxFailoverTimeout):
		return fmt.Errorf("FailoverTimeout is %s; expected 0, or %s to %s", c.FailoverTimeout, timing.MinFailoverTimeout, timing.MaxFailoverTimeout)
	}
	return config.Node{
		Name: c.Name, Location: c.Location, Listen: c.Listen, ClusterPublicKey: c.ClusterPublicKey, Acceptors: c.Acceptors,
		AdvertisedAddress: c.AdvertisedAddress, ServiceAddress: c.ServiceAddress,
	}.Validate()
}

// chooseName returns Name or its default.
func (c *Config) chooseName(keys *keyring.Keyring) (string, error) {
	name := cmp.Or(c.Name, keys.ServerName)
	if keys.ServerName != "" && name != keys.ServerName {
		return "", fmt.Errorf("name is %q, but keyring_file %s is the credential of %q", name, c.KeyringFile, keys.ServerName)
	}
	if name != "" {
		return name, nil
	}
	hostName, err := os.Hostname()
	if err != nil {
		return "", fmt.Errorf("name is not set, and the host name is unavailable: %w", err)
	}
	return hostName, config.Node{Name: hostName}.Validate()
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

// chooseAdvertisedAddress returns AdvertisedAddress, or else a fixed port of Listen, because NAT may rewrite
// source ports. Otherwise it returns the zero value.
func (c *Config) chooseAdvertisedAddress() netip.AddrPort {
	advertised, err := netip.ParseAddrPort(c.AdvertisedAddress)
	if err == nil {
		return netip.AddrPortFrom(advertised.Addr().Unmap(), advertised.Port())
	}
	listen, err := netip.ParseAddrPort(c.Listen)
	if err != nil || listen.Port() == 0 {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(netip.IPv4Unspecified(), listen.Port())
}

// checkAddresses returns an error if listen or AdvertisedAddress cannot work with the acceptors of clusterMap.
func (c *Config) checkAddresses(listen netip.AddrPort, clusterMap *placement.Map) error {
	if err := clusterMap.CheckNodeLocation(c.Location); err != nil {
		return fmt.Errorf("location: %w", err)
	}
	if c.AdvertisedAddress != "" && listen.Port() == 0 {
		return errors.New("advertised_address requires listen with a port other than 0")
	}
	if err := checkAddressFamily(listen.Addr().Unmap(), clusterMap); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	advertised := c.chooseAdvertisedAddress().Addr()
	if !advertised.IsValid() || advertised.IsUnspecified() {
		return nil
	}
	if err := checkAddressFamily(advertised, clusterMap); err != nil {
		return fmt.Errorf("advertised_address: %w", err)
	}
	return nil
}

func checkAddressFamily(host netip.Addr, clusterMap *placement.Map) error {
	isReachable := func(acceptor placement.Acceptor) bool { return acceptor.Address.Addr().Is4() == host.Is4() }
	if host == netip.IPv6Unspecified() || slices.ContainsFunc(clusterMap.Acceptors, isReachable) {
		return nil
	}
	if host.Is4() {
		return fmt.Errorf("%s is an IPv4 address, but the acceptors use IPv6", host)
	}
	return fmt.Errorf("%s is an IPv6 address, but the acceptors use IPv4", host)
}
