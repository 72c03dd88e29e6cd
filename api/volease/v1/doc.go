// Package voleasev1 is the generated protobuf and Connect code of the agent's API.
// agent.proto is the definition, and docs/guides/agent.md lists the client's duties.
package voleasev1

//go:generate go run -C ../.. github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
