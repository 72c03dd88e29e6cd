// Command volease runs acceptors, agents and development clusters, and has the operator's
// and the user's commands. docs/reference/cli.md describes them.
package main

import (
	"os"

	"github.com/jinhae-cloud/volease/internal/frontend/cli"
)

func main() { os.Exit(cli.Main()) }
