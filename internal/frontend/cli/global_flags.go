package cli

import (
	"log/slog"

	"github.com/spf13/cobra"
)

const (
	configFlag   = "config"
	jsonFlag     = "json"
	logLevelFlag = "log-level"
)

// addGlobalFlags adds the flags that every subcommand of root has.
func addGlobalFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringP(configFlag, "c", "", "node configuration `file`")
	flags.Bool(jsonFlag, false, "print results and logs as JSON")
	flags.TextVar(new(slog.Level), logLevelFlag, slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
}

func getGlobalFlag(command *cobra.Command, name string) string {
	return command.Root().PersistentFlags().Lookup(name).Value.String()
}

// getConfigFile returns the value of --config, which may be empty.
func getConfigFile(command *cobra.Command) string { return getGlobalFlag(command, configFlag) }

func isJSONOutput(command *cobra.Command) bool { return getGlobalFlag(command, jsonFlag) == "true" }

func getLogLevel(command *cobra.Command) (level slog.Level) {
	cobra.CheckErr(level.UnmarshalText([]byte(getGlobalFlag(command, logLevelFlag))))
	return level
}
