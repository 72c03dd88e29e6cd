// Package testenv supports tests that use external programs, the project's binaries,
// loopback sockets or child processes. Only test code imports it.
//
// Every function reports failure through its testing.TB and must be called from the test's
// goroutine. Concurrent test processes on one machine do not interfere with each other.
package testenv
