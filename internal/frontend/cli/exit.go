package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/support/statefile"
	"github.com/jinhae-cloud/volease/internal/support/yamlfile"
)

// Exit codes.
const (
	exitSuccess   = 0
	exitFailure   = 1
	exitUsage     = 2 // usage or bad input
	exitUnknown   = 3 // the holder is unknown, or the lease is held elsewhere
	exitLeaseLost = 4
)

// inputErrors have the exit code exitUsage, like errors in a YAML file.
var inputErrors = []error{
	fs.ErrNotExist, placement.ErrBadSignature, placement.ErrInvalidVolumeID, placement.ErrOtherCluster, placement.ErrUnknownHome,
	keyring.ErrNotMember, volease.ErrReadOnly, statefile.ErrEphemeral, control.ErrNotMapFile, inventory.ErrNoInventory,
}

// exitError selects an exit code. If err is nil, Main prints no message.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string {
	if e.err == nil {
		return fmt.Sprintf("exit code %d", e.code)
	}
	return e.err.Error()
}

func (e *exitError) Unwrap() error { return e.err }

// newUsageError returns an error with the exit code exitUsage.
func newUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, err: fmt.Errorf(format, arguments...)}
}

func selectExitCode(err error) int {
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	if _, ok := errors.AsType[*yamlfile.Error](err); ok {
		return exitUsage
	}
	if _, ok := errors.AsType[inventory.InputError](err); ok {
		return exitUsage
	}
	for _, inputErr := range inputErrors {
		if errors.Is(err, inputErr) {
			return exitUsage
		}
	}
	return exitFailure
}
