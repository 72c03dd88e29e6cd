// Package runbooks tests the runbooks of docs/runbooks and the operator commands on real
// acceptor processes, while clients hold leases. It has only tests.
package runbooks
