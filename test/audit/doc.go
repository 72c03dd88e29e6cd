// Package audit is a black-box check of the promises in docs/design/guarantees.md. It shares no code with
// volease-bench or its checker: it starts real acceptors, agents, commands and Go clients in a
// private network namespace, injects faults with signals and nftables, records what each client
// sends and gets back on CLOCK_BOOTTIME, and judges that record.
//
//	go test -tags long ./test/audit -v [-run /WORKLOAD] [-seed N] [-lease 10s] [-record-directory DIR]
package audit
