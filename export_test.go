package volease

// GetMonitorWakeups reads the counter without the wake-up that Client.Stats causes.
func GetMonitorWakeups(c *Client) uint64 { return c.loop.Stats().MonitorWakeups }

// TakeLivenessWaiters reports whether any call has waited for a change of the liveness since the last change or call.
func TakeLivenessWaiters(c *Client) bool { return c.livenessChanged.fire() }
