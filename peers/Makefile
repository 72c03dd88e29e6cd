# Builds the programs of the comparison into bin/. valkey-server must be on PATH already.

GO ?= go
COMPARE_FLAGS ?=

.PHONY: build compare

build:
	CGO_ENABLED=0 $(GO) build -o bin/ ./cmd/...
	CGO_ENABLED=0 $(GO) build -o bin/etcd go.etcd.io/etcd/server/v3
	CGO_ENABLED=0 $(GO) build -C .. -o $(CURDIR)/bin/ ./cmd/volease

compare: build
	PATH="$(CURDIR)/bin:$$PATH" bin/volease-peers compare $(COMPARE_FLAGS)
