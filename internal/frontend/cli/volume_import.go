package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
)

func newVolumeImportCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "import LIST [--out FILE]",
		Short: "Add a list of existing volumes to the inventory",
		Long: `Reads a table from LIST, or from standard input if it is "-". Each row has a volume's ID, or its name
and the locations of its replicas: NAME,LOCATION[,LOCATION]... With a header, the columns can have
any order, and others are ignored. The inventory changes only on success, and a name that it has
keeps its ID.`,
		Example: "  volease volume import volumes.csv --out ids.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runVolumeImport(command, arguments[0], outputPath)
		},
	}
	command.Flags().StringVar(&outputPath, "out", "", "also add the rows ID,NAME of the listed volumes to this `file`, after importing those that it has")
	return command
}

func getStandardInputList(command *cobra.Command) inventory.List {
	return inventory.List{Name: "standard input", Reader: command.InOrStdin()}
}

func runVolumeImport(command *cobra.Command, listPath, outputPath string) error {
	if outputPath == "-" {
		return newUsageError(`--out "-" is not a regular file; "volease volume list" prints the IDs`)
	}
	exitIfBlocked(command.Context(), exitFailure)
	view, err := openClusterView(command)
	if err != nil {
		return err
	}
	options := inventory.ImportOptions{List: getStandardInputList(command), OutputPath: outputPath}
	if listPath != "-" {
		list, err := os.Open(listPath)
		if err != nil {
			return err
		}
		defer list.Close()
		options.List = inventory.List{Name: listPath, Reader: list}
	}
	options.OnProgress = func(counts inventory.Counts) {
		fmt.Fprintf(command.ErrOrStderr(), "Read %d volumes, of which %d are new.\n", counts.New+counts.Existing, counts.New)
	}
	file := locateInventory(command, view)
	counts, err := file.ImportList(command.Context(), options)
	if err != nil {
		return err
	}
	return printResult(command, counts, func(table io.Writer) {
		fmt.Fprintf(table, "Added %d IDs to %s; %d listed volumes already had one.\n", counts.New, cmp.Or(outputPath, file.Path), counts.Existing)
	})
}
