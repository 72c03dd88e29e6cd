// Package snippets compiles and runs the Go code of README.md and docs/. Each block has a verbatim copy in
// copies_test.go, and a test fails if one is missing.
package snippets
