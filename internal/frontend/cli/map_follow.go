package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// runContinuousPush logs a pass only if its outcome differs from the previous one.
func (a *application) runContinuousPush(command *cobra.Command) error {
	finishStartup := a.prepareDaemon()
	session, err := a.openMapSession(command)
	if err != nil {
		return err
	}
	defer session.Store.Close()
	logger, flushLogger := a.newLogger(command)
	defer flushLogger()
	finishStartup()
	session.OnProgress = nil
	var previous reconfig.Result
	var previousErr error
	session.PushContinuously(command.Context(), func(result reconfig.Result, err error) {
		switch {
		case err != nil:
			if previousErr == nil || err.Error() != previousErr.Error() {
				logger.Error("map not pushed", "error", err)
			}
		case previous.Map != nil && previous.Map.Version == result.Map.Version && slices.Equal(previous.Lagging, result.Lagging):
		case len(result.Lagging) > 0:
			logger.Warn("push is incomplete", "map_version", result.Map.Version,
				"lagging_count", len(result.Lagging), "first", session.progress.describeBlocker(result.Lagging[0]))
		default:
			logger.Info("every acceptor has the map", "map_version", result.Map.Version)
		}
		previous = result
		previousErr = err
	})
	return nil
}
