package replica

import (
	"io"
	"log/slog"
	"testing"
)

func TestBlockedLoggerDelaysNoTermOrWrite(t *testing.T) {
	_, a, b := createCopies(t)
	reader, writer := io.Pipe()
	defer reader.Close()
	config := a.config
	config.Logger = slog.New(slog.NewTextHandler(writer, nil))
	requireError(t, a.Close(), nil)
	var err error
	a.Copy, err = Open(config)
	requireError(t, err, nil)
	stop := a.startRunning()
	term := a.waitForTerm()
	b.isUnreachable.Store(true) // The write then logs an advance of the generation.
	requireError(t, a.writeValue(term, 1), nil)
	stop()
}
