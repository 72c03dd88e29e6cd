package monitoring

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// maxNotifyInterval bounds the age of the text that `systemctl status` shows.
const maxNotifyInterval = 5 * time.Second

// systemdNotifier implements the sd_notify(3) protocol.
type systemdNotifier struct {
	config   Config
	interval time.Duration
}

// newSystemdNotifier returns nil if systemd expects no notifications from this process.
func newSystemdNotifier(config Config) (*systemdNotifier, error) {
	if os.Getenv("NOTIFY_SOCKET") == "" {
		return nil, nil
	}
	watchdogTimeout, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		return nil, fmt.Errorf("read the systemd watchdog settings: %w", err)
	}
	notifier := &systemdNotifier{config: config, interval: maxNotifyInterval}
	if watchdogTimeout > 0 {
		notifier.interval = min(notifier.interval, watchdogTimeout/3)
	}
	return notifier, nil
}

// run notifies systemd only while the event loop responds, so a hung loop trips the watchdog.
// READY=1 does not wait for readiness: an acceptor without a map is not ready until an operator
// pushes one, and its start must not time out meanwhile.
func (n *systemdNotifier) run(ctx context.Context) {
	ticker := time.NewTicker(n.interval)
	defer ticker.Stop()
	for {
		if err := runCheck(ctx, n.config.CheckLive); err == nil {
			n.sendState(daemon.SdNotifyReady, daemon.SdNotifyWatchdog, "STATUS="+n.describeReadiness(ctx))
		} else if ctx.Err() == nil {
			n.config.Logger.Error("event loop does not respond", "error", err)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			n.sendState(daemon.SdNotifyStopping)
			return
		}
	}
}

func (n *systemdNotifier) describeReadiness(ctx context.Context) string {
	if err := runCheck(ctx, n.config.CheckReady); err != nil {
		// A newline would start another assignment.
		return "not ready: " + strings.ReplaceAll(err.Error(), "\n", " ")
	}
	return "ready"
}

func (n *systemdNotifier) sendState(assignments ...string) {
	if _, err := daemon.SdNotify(false, strings.Join(assignments, "\n")); err != nil {
		n.config.Logger.Warn("systemd notification failed", "error", err)
	}
}
