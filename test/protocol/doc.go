// Package protocol tests the lease protocol with scripted traces on the production engines, and
// checks by mutation that each of the rules R1 to R11 is needed by a test. In the traces, a, b and c
// are servers, and acceptors have indexes. docs/verification.md maps each fault to its test.
package protocol
