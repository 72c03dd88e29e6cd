package acceptornode

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/platform"
)

// Config configures a Node.
type Config struct {
	// Name and Address are the acceptor's identity in the map (C5). Port 0 selects free
	// ports, for a cluster whose map is built afterwards.
	Name    string
	Address netip.AddrPort
	// StateDirectory is created if it is missing.
	StateDirectory string
	PublicKey      placement.ClusterPublicKey
	Keyring        *keyring.Keyring

	// The remaining fields are optional.

	// IsEphemeral permits a file system that may lose the state directory in a power loss, or hide its restore (M1).
	IsEphemeral bool
	// KeyringFile is watched for changes to Keyring.
	KeyringFile string
	// Seeds and SeedMap tell an acceptor without a stored map where its peers are. Without them it waits for a peer or a controller.
	Seeds   []string
	SeedMap control.SignedMap
	// SeedMapError is why LoadConfig could not use map_file. Start logs it, or fails without Seeds and a stored map.
	SeedMapError error
	BuildVersion string
	Logger       *slog.Logger
	Platform     platform.Platform
}

// LoadConfig reads the files that settings name.
func LoadConfig(settings config.Node) (Config, error) {
	for _, setting := range [][2]string{
		{"name", settings.Name}, {"listen", settings.Listen}, {"state_directory", settings.StateDirectory},
		{"cluster_public_key", settings.ClusterPublicKey}, {"keyring_file", settings.KeyringFile},
	} {
		if setting[1] == "" {
			return Config{}, fmt.Errorf("an acceptor needs the setting %s", setting[0])
		}
	}
	loaded := Config{
		Name: settings.Name, StateDirectory: settings.StateDirectory, IsEphemeral: settings.EphemeralState,
		KeyringFile: settings.KeyringFile, Seeds: settings.Acceptors,
	}
	var err error
	if loaded.Address, err = netip.ParseAddrPort(settings.Listen); err != nil {
		return Config{}, fmt.Errorf("listen: %w", err)
	}
	if loaded.PublicKey, err = placement.ParsePublicKey(settings.ClusterPublicKey); err != nil {
		return Config{}, fmt.Errorf("cluster_public_key: %w", err)
	}
	if loaded.Keyring, err = keyring.Load(settings.KeyringFile); err != nil {
		return Config{}, err
	}
	if settings.MapFile != "" {
		loaded.SeedMap, loaded.SeedMapError = control.Client{Keyring: loaded.Keyring, PublicKey: loaded.PublicKey}.LoadMapFile(settings.MapFile)
	}
	return loaded, loaded.validate()
}

func (c Config) validate() error {
	switch {
	case !c.Address.IsValid() || c.Address.Addr().IsUnspecified():
		return fmt.Errorf("listen is %v, expected the acceptor's own IP address and port as the topology lists them", c.Address)
	case c.StateDirectory == "" || c.Keyring == nil || len(c.PublicKey) == 0:
		return errors.New("an acceptor needs a state directory, a keyring and the cluster's public key")
	case !c.Keyring.IsMember():
		return fmt.Errorf("an acceptor needs a member's keyring: %w", keyring.ErrNotMember)
	}
	return placement.ValidateNodeName(c.Name)
}
