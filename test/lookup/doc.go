// Package lookup holds the scripted traces of lookups, watches and relays (R9 and R11). The test bed checks
// every answer against P6.
package lookup
