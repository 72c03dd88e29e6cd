# build, test and demo need only Go and make. CONTRIBUTING.md describes the other targets.

TEST_FLAGS ?=

# Directories with a go.mod, apart from the root.
NESTED_MODULES = $(patsubst %/go.mod,%,$(wildcard */go.mod))
# Tests with real deadlines never run beside a simulation, a search or a build: each test target first builds, then runs
# the CPU-bound packages, and then the others, one per 4 CPUs.
CPU_BOUND_PACKAGES = $(addprefix ./bench/,checker history/... htmlreport sim/...) $(addprefix ./test/,architecture failover lookup moves protocol steps) \
	$(addprefix ./internal/engine/,acceptor channel handover liveness monitor paxoslease proposer wire) \
	$(addprefix ./internal/,frontend/inventory membership/placement membership/controller testsupport/mutation) \
	./examples/replicated-volume/internal/datafile
# With the race detector, test/operations and test/runbooks together saturate 8 CPUs. So the former runs first, beside packages that mostly wait.
FIRST_PACKAGES = ./test/operations $(addprefix ./internal/,frontend/supervisor node/... observability/... support/...)
REAL_TIME_PACKAGES = $(filter-out $(shell go list -e $(CPU_BOUND_PACKAGES)),$(shell go list -e $(FIRST_PACKAGES) ./...))
REAL_TIME_JOB_COUNT = $(shell echo $$((($$(nproc) + 3) / 4)))
# The packages that the build tag "long" changes, directly or through internal/testsupport/mutation.
LONG_PACKAGES = $(shell go list -e -tags long $(sort $(dir $(shell \
	grep -rlE --include='*.go' $(addprefix --exclude-dir=,$(NESTED_MODULES)) '^//go:build .*long|internal/testsupport/mutation"' .))))
LONG_CPU_BOUND_PACKAGES = $(filter $(shell go list -e $(CPU_BOUND_PACKAGES)),$(LONG_PACKAGES))
LONG_FAULT_PACKAGES = $(filter %/test/audit %/test/replicas,$(LONG_PACKAGES))
LONG_EXCLUSIVE_PACKAGES = $(filter %/e2e,$(LONG_PACKAGES))
LONG_OTHER_PACKAGES = $(filter-out $(LONG_CPU_BOUND_PACKAGES) $(LONG_FAULT_PACKAGES) $(LONG_EXCLUSIVE_PACKAGES),$(LONG_PACKAGES))
# $(call run_long_tests,JOB_COUNT,PACKAGES)
run_long_tests = printf '%s\n' $(2) | xargs -n 1 -P $(1) .ci/run-long-tests $(TEST_FLAGS)
RACE_FLAGS = -race -short $(TEST_FLAGS)
# These drive only the pure core, in which test/architecture forbids goroutines, so the race detector has nothing to find.
SINGLE_THREADED_PACKAGES = $(addprefix ./test/,architecture failover lookup moves protocol) ./internal/engine/paxoslease
# The programs that tests start. testenv.BuildBinary finds them up to date.
TEST_PROGRAMS = ./cmd/... ./examples/replicated-volume
SHELL_SCRIPTS = $(shell git grep -lE '^\#!/(usr/)?bin/(env )?(ba)?sh' -- ':!*.md' ':!*.go' ':!*.txtar')
C_SOURCES = $(shell git ls-files '*.c' '*.h')

# Property-based tests draw the same cases in every run. RAPID_SEED=0 draws new ones.
export RAPID_SEED ?= 1
# By default, every program with the race detector sleeps for 1 s before it exits.
export GORACE ?= atexit_sleep_ms=0

.PHONY: build test demo test-race test-long test-modules lint check dist clean
.PHONY: test-cpu-bound test-race-cpu-bound test-long-cpu-bound test-long-faults test-long-other test-long-exclusive build-long-tests

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

test: test-cpu-bound
	go test -p $(REAL_TIME_JOB_COUNT) $(TEST_FLAGS) $(REAL_TIME_PACKAGES)

test-cpu-bound:
	go build -buildvcs=false -o bin/test/ $(TEST_PROGRAMS)
	go test $(TEST_FLAGS) -run '^$$' $(REAL_TIME_PACKAGES)
	go test $(TEST_FLAGS) $(CPU_BOUND_PACKAGES)

demo: build
	bin/volease-bench run scenarios/demo.yaml

test-race: test-race-cpu-bound
	go test -p $(REAL_TIME_JOB_COUNT) $(RACE_FLAGS) $(REAL_TIME_PACKAGES)

test-race-cpu-bound:
	go build -buildvcs=false -race -o bin/test-race/ $(TEST_PROGRAMS)
	go test $(RACE_FLAGS) -run '^$$' $(REAL_TIME_PACKAGES)
	go test $(RACE_FLAGS) $(filter-out $(SINGLE_THREADED_PACKAGES),$(CPU_BOUND_PACKAGES))

test-long:
	$(MAKE) --no-print-directory --jobs=1 test-long-cpu-bound build-long-tests test-long-faults test-long-other test-long-exclusive

test-long-cpu-bound:
	$(call run_long_tests,$$(nproc),$(LONG_CPU_BOUND_PACKAGES))

# Fills the build cache with what the long real-time tests compile: mutants, earlier releases and the packages.
build-long-tests: dist
	VOLEASE_TEST_BUILD_ONLY=1 go test -tags long -run '^(TestRemoving|TestEarlierReleasesBuild)' $(LONG_FAULT_PACKAGES) $(LONG_OTHER_PACKAGES) $(LONG_EXCLUSIVE_PACKAGES)
	for module in $(NESTED_MODULES); do go -C $$module test -run '^$$' ./... || exit 1; done

# Each of these packages puts several CPUs under load, so they run one at a time.
test-long-faults:
	$(call run_long_tests,1,$(LONG_FAULT_PACKAGES))

# These packages mostly wait, and the runbooks take as long as the rest together.
test-long-other:
	$(call run_long_tests,$(REAL_TIME_JOB_COUNT),$(filter %/runbooks,$(LONG_OTHER_PACKAGES)) $(filter-out %/runbooks,$(LONG_OTHER_PACKAGES))) \
		-parallel $$(($$(nproc) * 5 / 4))

# The agent's restarts measure throughput, which load on other virtual CPUs reduces too. So nothing runs beside them.
test-long-exclusive:
	$(call run_long_tests,1,$(LONG_EXCLUSIVE_PACKAGES))

lint:
	for module in . $(NESTED_MODULES); do (cd $$module && golangci-lint run ./...) || exit 1; done
	shellcheck $(SHELL_SCRIPTS)
	for source in $(C_SOURCES); do $(CC) -fsyntax-only -Wall -Wextra -Werror -Iinclude -x c $$source || exit 1; done

test-modules:
	for module in $(NESTED_MODULES); do go -C $$module test $(TEST_FLAGS) ./... || exit 1; done

# The CPU-bound stages share the machine, and spend memory to save a fifth of their time.
# The real-time stages then find their results in the caches, and get CPUs of their own.
check:
	GOGC=300 GOMEMLIMIT=24GiB .ci/run-stages test-long-cpu-bound test-race-cpu-bound test-cpu-bound,build-long-tests lint; exit_code=$$?; \
		.ci/run-stages --cpus-per-lane 8 test,test-modules test-race test-long-faults test-long-other || exit_code=1; \
		.ci/run-stages test-long-exclusive && exit $$exit_code

dist:
	rm -rf dist
	deploy/build-dist.sh dist amd64 arm64

clean:
	rm -rf bin dist out
