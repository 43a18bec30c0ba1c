# Entry points for a fresh clone. Each target installs the Debian packages that
# it lacks. CMake does the building.
BUILD_DIR ?= build
JOBS ?= $(shell nproc)
CMAKE_OPTIONS ?=
CTEST_OPTIONS ?=
PYTEST_OPTIONS ?=
TARGETS ?= all
# An end-to-end test runs a five-node cluster, so it gets four cores.
PYTEST_JOBS ?= $(shell expr \( $(JOBS) + 3 \) / 4)
# The layers whose unit tests start threads.
THREADED_LAYERS = api client connectors http kernel node scenario storage transport
# The end-to-end tests that reach every thread of a node.
SANITIZED_TESTS = $(addprefix tests/end_to_end/operations/, \
  test_deployment.py test_node_changes.py)
# The end-to-end tests of what-ifs and input that must not abort a node.
SANITIZED_REQUEST_TESTS = $(addprefix tests/end_to_end/, \
  what_if/test_what_if_isolation.py api/test_api_isolation.py \
  what_if/test_what_if_after_edits.py what_if/test_what_if_edge_cases.py \
  what_if/test_what_if_engines.py what_if/test_what_if_retries.py \
  what_if/test_what_if_memory.py api/test_change_refusals.py \
  ingest/test_large_backlogs.py what_if/test_what_if_boundary_values.py \
  storage/test_stored_cluster.py::test_what_if_starts_from_a_migrated_state)
# Processor-bound work has the priority of what-ifs and forecasts, so that it neither
# slows down concurrent end-to-end tests nor starves their forecasts.
IDLE_PRIORITY = chrt --idle 0
export TWINWARP_BINARY = $(abspath $(BUILD_DIR))/bin/twinwarp

.PHONY: build build-all test test-quick test-unit test-end-to-end test-asan test-tsan \
        test-asan-requests test-mutations demo lint package configure test-packages clean

build: configure
	cmake --build $(BUILD_DIR) -j $(JOBS) --target twinwarp

build-all: test-packages configure
	$(IDLE_PRIORITY) cmake --build $(BUILD_DIR) -j $(JOBS) --target $(TARGETS)

test: test-unit test-end-to-end

test-quick: CTEST_OPTIONS = --label-exclude 'simulator|spec'
test-quick: PYTEST_OPTIONS = -m quick
test-quick: test

test-unit: build-all
	$(IDLE_PRIORITY) ctest --test-dir $(BUILD_DIR) -j $(JOBS) --output-on-failure \
	  --timeout 1200 $(CTEST_OPTIONS)

# tests/support/scheduling.py defines the groups.
test-end-to-end: build-all
	/usr/bin/python3 -m pytest -n $(PYTEST_JOBS) --dist loadgroup --durations 10 \
	  $(PYTEST_OPTIONS)

test-mutations: test-packages
	$(IDLE_PRIORITY) /usr/bin/python3 tests/mutations/run_mutations.py --jobs $(JOBS)

# The sanitizers may not start under the address randomization of recent kernels.
test-asan:
	setarch -R $(MAKE) test BUILD_DIR=build-asan \
	  PYTEST_OPTIONS="$(SANITIZED_TESTS)" \
	  CMAKE_OPTIONS=-DTWINWARP_SANITIZE=address,undefined

# What-ifs run at idle priority, so this needs an otherwise idle machine.
test-asan-requests: test-packages
	TWINWARP_IS_SANITIZED=1 \
	  setarch -R $(MAKE) --old-file=build-all build test-end-to-end BUILD_DIR=build-asan \
	  PYTEST_OPTIONS="$(SANITIZED_REQUEST_TESTS)" \
	  CMAKE_OPTIONS=-DTWINWARP_SANITIZE=address,undefined

# A suppression matches only a stack that is still in the history.
test-tsan:
	TSAN_OPTIONS="halt_on_error=1 history_size=7 suppressions=$(CURDIR)/tools/tsan-suppressions.txt" \
	  setarch -R $(MAKE) test BUILD_DIR=build-tsan \
	  PYTEST_OPTIONS="$(SANITIZED_TESTS)" \
	  CMAKE_OPTIONS=-DTWINWARP_SANITIZE=thread \
	  TARGETS="twinwarp $(THREADED_LAYERS:=_test)" \
	  CTEST_OPTIONS="--label-regex '$(subst $() ,|,$(THREADED_LAYERS))'"

demo: build
	tools/demo

lint: test-packages build
	JOBS=$(JOBS) $(IDLE_PRIORITY) tools/lint $(BUILD_DIR)

package: build
	cpack --config $(BUILD_DIR)/CPackConfig.cmake -B dist

configure:
	tools/install-packages tools/build-packages.txt
	cmake -S . -B $(BUILD_DIR) -G Ninja $(CMAKE_OPTIONS)

test-packages:
	tools/install-packages tools/build-packages.txt tools/test-packages.txt
	tools/install-opcua-peers

clean:
	rm -rf $(BUILD_DIR) build-asan build-tsan dist
