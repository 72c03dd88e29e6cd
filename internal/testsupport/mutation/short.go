//go:build !long

package mutation

const isLongBuild = false
