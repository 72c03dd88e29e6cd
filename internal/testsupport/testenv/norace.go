//go:build !race

package testenv

const isRaceEnabled = false
