package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

//go:generate env UPDATE_GENERATED_FILES=1 go test -count=1 -run TestCommandReferenceIsCurrent .

const referenceIntroduction = `<!-- Generated from the help of the commands by "go generate ./internal/...". Do not edit. -->
# Command line

'volease COMMAND --help' describes each command in full. Results go to standard output, as a table or with '--json' as one JSON value
per line. Errors, progress and logs go to standard error.

Flags override variables, which override the file named by '--config'. The flag '--keyring-file' has the variable 'VOLEASE_KEYRING_FILE'
and the key 'keyring_file', and so on for every key of the [node configuration](configuration.md#node-configuration).
This page omits those flags. Most other flags have a variable too, such as 'VOLEASE_CONFIG'.

| Exit code | Meaning |
| --- | --- |
| 0 | Success |
| 1 | Failure |
| 2 | Usage error or bad input |
| 3 | The holder is unknown, or the lease is held elsewhere |
| 4 | The lease was lost |
`

func TestCommandReferenceIsCurrent(t *testing.T) {
	var page strings.Builder
	page.WriteString(strings.ReplaceAll(referenceIntroduction, "'", "`"))
	writeCommandSections(&page, newRootCommand(func() {}))
	testenv.CheckGeneratedFile(t, "docs/reference/cli.md", page.String())
}

func writeCommandSections(page *strings.Builder, parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if !command.IsAvailableCommand() {
			continue
		}
		if command.HasSubCommands() && command.Name() != "completion" {
			writeCommandSections(page, command)
			continue
		}
		fmt.Fprintf(page, "\n## %s\n\n`%s %s`: %s.\n", strings.TrimPrefix(command.CommandPath(), "volease "), parent.CommandPath(), command.Use, command.Short)
		separator := "\n"
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if _, isSetting := nodeSettings[flag.Name]; !isSetting && flag.Name != ephemeralStateFlag && !flag.Hidden {
				page.WriteString(separator + formatFlag(flag))
				separator = ""
			}
		})
	}
}

func formatFlag(flag *pflag.Flag) string {
	valueName, usage := pflag.UnquoteUsage(flag)
	switch flag.DefValue {
	case "", "0", "0s", "false", "[]":
	default:
		usage += " (default " + flag.DefValue + ")"
	}
	return fmt.Sprintf("- `%s`: %s\n", strings.TrimSpace("--"+flag.Name+" "+strings.ToUpper(valueName)), usage)
}
