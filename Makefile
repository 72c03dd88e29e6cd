# build, test and demo need only Go and make. CONTRIBUTING.md describes the other targets.

TEST_FLAGS ?=

# Directories with a go.mod, apart from the root.
NESTED_MODULES = $(patsubst %/go.mod,%,$(wildcard */go.mod))
# The packages that the build tag "long" changes, directly or through internal/mutation.
LONG_PACKAGES = $(sort $(dir $(shell grep -rlE --include='*.go' $(addprefix --exclude-dir=,$(NESTED_MODULES)) '^//go:build .*long|internal/mutation"' .)))
# Those of them whose tests use no real deadlines.
CPU_BOUND_PACKAGES = $(addprefix ./,internal/mutation/ internal/paxoslease/ internal/reconfig/ internal/bench/sim/ test/protocol/)
# The one whose long test needs both real deadlines and several idle cores.
EXCLUSIVE_PACKAGE = ./internal/agent/e2e/
SHELL_SCRIPTS = $(shell git grep -lE '^\#!/(usr/)?bin/(env )?(ba)?sh' -- ':!*.md' ':!*.go' ':!*.txtar')
C_SOURCES = $(shell git ls-files '*.c' '*.h')

.PHONY: build test demo test-race test-long test-long-cpu-bound test-long-real-time test-modules lint check dist clean

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

test:
	go test $(TEST_FLAGS) ./...

demo: build
	bin/volease-bench run scenarios/demo.yaml

test-race:
	go test -race -short $(TEST_FLAGS) ./...

test-long:
	$(MAKE) --jobs=2 --no-print-directory test-long-cpu-bound test-long-real-time
	go test -tags long -run FullAgent $(TEST_FLAGS) $(EXCLUSIVE_PACKAGE)

# Tests with real deadlines run one package at a time, and have priority over the CPU-bound ones.
test-long-cpu-bound:
	nice -n 19 go test -tags long -timeout 60m $(TEST_FLAGS) $(CPU_BOUND_PACKAGES)

test-long-real-time:
	go test -tags long -p 1 -timeout 60m $(TEST_FLAGS) $(filter-out $(CPU_BOUND_PACKAGES) $(EXCLUSIVE_PACKAGE),$(LONG_PACKAGES))

lint:
	for module in . $(NESTED_MODULES); do (cd $$module && golangci-lint run ./...) || exit 1; done
	shellcheck $(SHELL_SCRIPTS)
	for source in $(C_SOURCES); do $(CC) -fsyntax-only -Wall -Wextra -Werror -Iinclude -x c $$source || exit 1; done

test-modules:
	for module in $(NESTED_MODULES); do go -C $$module test $(TEST_FLAGS) ./... || exit 1; done

check: lint test test-race test-long test-modules

dist:
	rm -rf dist
	deploy/build-dist.sh dist amd64 arm64

clean:
	rm -rf bin dist out
