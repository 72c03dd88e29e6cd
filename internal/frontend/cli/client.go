package cli

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// lookupClientName is the name of every client that only looks up, unless its credential has one. No other node shows it.
const lookupClientName = "volease-cli"

var errNoMapSource = newUsageError("neither acceptors nor map_file is set; put one in the file named by --config, or use --acceptors")

// openClient calls volease.Open with a node configuration. closeClient also flushes the logger.
func openClient(command *cobra.Command, node config.Node, failoverTimeout time.Duration) (client *volease.Client, logger *slog.Logger, closeClient func(), err error) {
	if node.MapFile == "" && len(node.Acceptors) == 0 {
		return nil, nil, nil, errNoMapSource
	}
	logger, flushLogger := newLogger(command)
	client, err = volease.Open(volease.Config{
		Name: node.Name, Location: node.Location, Listen: node.Listen, AdvertisedAddress: node.AdvertisedAddress, ClusterPublicKey: node.ClusterPublicKey,
		KeyringFile: node.KeyringFile, MapFile: node.MapFile, Acceptors: node.Acceptors, ServiceAddress: node.ServiceAddress, Logger: logger,
		File: getConfigFile(command), FailoverTimeout: failoverTimeout,
	})
	if err != nil {
		flushLogger()
		return nil, nil, nil, err
	}
	return client, logger, func() {
		if err := client.Close(); err != nil {
			logger.Warn("closing the client failed", "error", err)
		}
		flushLogger()
	}, nil
}

// openLookupClient opens a client on free ports, so that it can use the configuration file of
// a running server.
func openLookupClient(command *cobra.Command, node config.Node) (client *volease.Client, closeClient func(), err error) {
	node.Name = lookupClientName
	keys, err := keyring.Load(node.KeyringFile)
	if err == nil && keys.ServerName != "" { // volease.Open reports the error.
		node.Name = keys.ServerName
	}
	node.AdvertisedAddress = ""
	if address, err := netip.ParseAddrPort(node.Listen); err == nil {
		node.Listen = netip.AddrPortFrom(address.Addr(), 0).String()
	}
	client, _, closeClient, err = openClient(command, node, 0)
	return client, closeClient, err
}

// openClientAtMap is openLookupClient with the acceptors of m, because the configured ones may precede a change of the cells.
func openClientAtMap(command *cobra.Command, node config.Node, m *placement.Map) (client *volease.Client, closeClient func(), err error) {
	node.MapFile = ""
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) //nolint:gosec // It only spreads load.
	node.Acceptors = mapfetch.ListAddresses(m, node.Location, node.Acceptors, random)
	return openLookupClient(command, node)
}
