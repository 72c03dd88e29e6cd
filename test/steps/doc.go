// Package steps checks that no call from an event loop into an engine takes CPU time in proportion to the data (P7).
package steps
