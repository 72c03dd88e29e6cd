package volease

// GetMonitorWakeups reads the counter without the wake-up that Client.Stats causes.
func GetMonitorWakeups(c *Client) uint64 { return c.loop.Stats().MonitorWakeups }
