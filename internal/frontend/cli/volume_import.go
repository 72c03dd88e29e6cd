package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/frontend/volumeimport"
)

func (a *application) newVolumeImportCommand() *cobra.Command {
	var idFile string
	command := &cobra.Command{
		Use:   "import LIST --out FILE",
		Short: "Give IDs to a list of existing volumes",
		Long: `Reads the CSV lines NAME,LOCATION[,LOCATION]... from LIST, or from standard input if it is "-",
and adds a line ID,NAME to FILE for each name that FILE lacks. FILE changes only on success.
With the same FILE, a repeated import never gives a name a second ID.`,
		Example: "  volease volume import volumes.csv --out ids.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.runVolumeImport(command, arguments[0], idFile)
		},
	}
	command.Flags().StringVar(&idFile, "out", "", "ID `file` to create or extend")
	cobra.CheckErr(command.MarkFlagRequired("out"))
	addClusterFlags(command)
	return command
}

func (a *application) runVolumeImport(command *cobra.Command, listPath, idFile string) error {
	info, err := os.Stat(idFile)
	if idFile == "" || idFile == "-" || err == nil && !info.Mode().IsRegular() {
		return newUsageError("--out %q is not a regular file, which a repeated import needs", idFile)
	}
	view, err := a.openClusterView(command)
	if err != nil {
		return err
	}
	options := volumeimport.Options{Map: view.m, List: command.InOrStdin(), ListName: "standard input", IDFile: idFile}
	if listPath != "-" {
		list, err := os.Open(listPath)
		if err != nil {
			return err
		}
		defer list.Close()
		options.List = list
		options.ListName = listPath
	}
	options.OnProgress = func(counts volumeimport.Counts) {
		fmt.Fprintf(command.ErrOrStderr(), "Read %d volumes, of which %d are new.\n", counts.New+counts.Existing, counts.New)
	}
	counts, err := volumeimport.Run(command.Context(), options)
	if _, ok := errors.AsType[volumeimport.InputError](err); ok {
		return newUsageError("%w", err)
	}
	if err != nil {
		return err
	}
	return a.printResult(command, counts, func(table io.Writer) {
		fmt.Fprintf(table, "Added %d IDs to %s; %d listed volumes already had one.\n", counts.New, idFile, counts.Existing)
	})
}
