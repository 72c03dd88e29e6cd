package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhae-cloud/volease/internal/node/config"
)

// nodeSetting is a key of the node configuration that a flag or a variable can override.
type nodeSetting struct {
	usage string
	// getField is nil for "acceptors", which is a list.
	getField func(*config.Node) *string
}

// nodeSettings is keyed by flag name, which is the file's key with "-" for "_".
var nodeSettings = map[string]nodeSetting{
	"name":               {"`name` of this node", func(n *config.Node) *string { return &n.Name }},
	"location":           {"`location` of this node, as [zone/][pod/]rack", func(n *config.Node) *string { return &n.Location }},
	"listen":             {"base `address` of this node, as IP:PORT", func(n *config.Node) *string { return &n.Listen }},
	"advertised-address": {"base `address` at which lookups reach this server through NAT, as IP:PORT", func(n *config.Node) *string { return &n.AdvertisedAddress }},
	"service-address":    {"`address` of this server's own service, which lookups return", func(n *config.Node) *string { return &n.ServiceAddress }},
	"cluster-public-key": {"public `key` that verifies maps", func(n *config.Node) *string { return &n.ClusterPublicKey }},
	"keyring-file":       {"keyring or read-only credential `file`", func(n *config.Node) *string { return &n.KeyringFile }},
	"map-file":           {"signed map `file` to start with", func(n *config.Node) *string { return &n.MapFile }},
	"acceptors":          {"comma-separated `addresses` of acceptors to fetch the map from", nil},
	"inventory-file":     {"`file` that lists the volumes (default: beside the configuration file)", func(n *config.Node) *string { return &n.InventoryFile }},
	"state-directory":    {"`directory` in which the acceptor stores the map", func(n *config.Node) *string { return &n.StateDirectory }},
	"metrics-listen":     {"TCP `address` of the metrics and health endpoints", func(n *config.Node) *string { return &n.MetricsListen }},
	"signing-key-file":   {"`file` with the key that signs maps", func(n *config.Node) *string { return &n.SigningKeyFile }},
	"topology-file":      {"topology `file`", func(n *config.Node) *string { return &n.TopologyFile }},
}

// addNodeFlags adds the flags of the named nodeSettings to command. loadNode applies them.
func addNodeFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		setting, exists := nodeSettings[name]
		if !exists {
			panic("no node setting is named " + name)
		}
		command.Flags().String(name, "", setting.usage)
	}
}

// addClusterFlags adds the flags that locate a cluster and authenticate to it.
func addClusterFlags(command *cobra.Command) {
	addNodeFlags(command, "cluster-public-key", "keyring-file", "map-file", "acceptors")
}

const ephemeralStateFlag = "ephemeral-state"

func addEphemeralStateFlag(command *cobra.Command) {
	command.Flags().Bool(ephemeralStateFlag, false, "permit state on tmpfs or overlayfs, for a development cluster")
}

// loadNode merges the file named by --config, the variables and the flags. It fails if one
// of the nodeSettings in requiredNames has no value.
func loadNode(command *cobra.Command, requiredNames ...string) (config.Node, error) {
	var node config.Node
	if path := getConfigFile(command); path != "" {
		var err error
		if node, err = config.Load(path); err != nil {
			return node, newUsageError("%w", err)
		}
	}
	for name, setting := range nodeSettings {
		value := os.Getenv(formatVariableName(name))
		isSet := value != ""
		if flag := command.Flags().Lookup(name); flag != nil && flag.Changed {
			value, isSet = flag.Value.String(), true
		}
		switch {
		case isSet && setting.getField == nil:
			node.Acceptors = strings.Fields(strings.ReplaceAll(value, ",", " "))
		case isSet:
			*setting.getField(&node) = value
		}
	}
	if flag := command.Flags().Lookup(ephemeralStateFlag); flag != nil && flag.Changed {
		node.EphemeralState = flag.Value.String() == "true"
	}
	if err := node.Validate(); err != nil {
		return node, newUsageError("flag or VOLEASE_* variable: %w", err)
	}
	for _, name := range requiredNames {
		if getField := nodeSettings[name].getField; getField == nil && len(node.Acceptors) == 0 || getField != nil && *getField(&node) == "" {
			return node, newUsageError("%s is not set; put it in the file named by --config, or use --%s or %s",
				strings.ReplaceAll(name, "-", "_"), name, formatVariableName(name))
		}
	}
	return node, nil
}

const explicitFlagAnnotation = "volease_explicit"

// markFlagExplicit prevents a variable from setting the flag name. It is for confirmations,
// which must not persist in an operator's environment.
func markFlagExplicit(command *cobra.Command, name string) {
	cobra.CheckErr(command.Flags().SetAnnotation(name, explicitFlagAnnotation, nil))
}

// applyEnvironment sets each flag that is absent from the command line from its variable.
func applyEnvironment(command *cobra.Command) (err error) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		variable := formatVariableName(flag.Name)
		value := os.Getenv(variable)
		_, isExplicit := flag.Annotations[explicitFlagAnnotation]
		_, isBuiltIn := flag.Annotations[cobra.FlagSetByCobraAnnotation]
		if err != nil || value == "" || flag.Changed || isExplicit || isBuiltIn {
			return
		}
		if setErr := command.Flags().Set(flag.Name, value); setErr != nil {
			err = fmt.Errorf("%s: %w", variable, setErr)
		}
	})
	return err
}

func formatVariableName(flagName string) string {
	return "VOLEASE_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}
