// Package failover tests the safety rules of fast failover (docs/design/failover.md) on the simulated production code: with
// scripted traces, with random schedules, and with a mutant of each rule.
package failover
