// Package scenario reads scenario files and generates the fleet that they describe.
//
// Load returns only validated scenarios: every key is known and applies to its event, every
// reference names a set or a location, and every value is within its limit. Defaults are
// filled in. GenerateFleet is deterministic, so each mode and each machine of a run derives
// the same hosts, volumes and clocks from the same scenario. Callers must not modify a
// Scenario or a Fleet. docs/reference/scenarios.md is the schema reference.
package scenario
