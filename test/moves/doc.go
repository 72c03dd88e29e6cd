// Package moves tests the moves of volumes (docs/design/membership.md) on the simulated production code, the controller included: with
// a fault at every step, with random schedules, and with a mutant of each rule.
package moves
