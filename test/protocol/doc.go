// Package protocol tests the lease protocol with scripted traces on the production engines, and
// checks by mutation that each of the rules R1 to R8, R10, S1 to S8 and N1 to N6 is needed by a test.
// In the traces, a, b and c are servers, and acceptors have indexes.
package protocol
