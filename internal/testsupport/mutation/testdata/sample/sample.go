// Package sample is the subject of the mutation runner's own tests.
package sample

// IsInRange reports whether value is from 0 to 9.
func IsInRange(value int) bool { return value >= 0 && value < 10 }
