// Package flowcontrol has the estimators and pacers with which the engines decide when to send
// (docs/timing.md). They know no protocol state, read no clock and do not affect safety. Every zero
// value is ready for use.
package flowcontrol
