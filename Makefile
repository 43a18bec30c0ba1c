# Entry points for a fresh clone. Each target installs the Debian packages that
# it lacks. CMake does the building.
BUILD_DIR ?= build
JOBS ?= $(shell nproc)
# An end-to-end test runs a five-node cluster, so it gets four cores.
PYTEST_JOBS ?= $(shell expr \( $(JOBS) + 3 \) / 4)
CMAKE_OPTIONS ?=
export TWINWARP_BINARY = $(abspath $(BUILD_DIR))/bin/twinwarp

.PHONY: build test demo lint package configure test-packages clean

build: configure
	cmake --build $(BUILD_DIR) -j $(JOBS) --target twinwarp

test: test-packages configure
	cmake --build $(BUILD_DIR) -j $(JOBS)
	ctest --test-dir $(BUILD_DIR) -j $(JOBS) --output-on-failure --timeout 1200
	/usr/bin/python3 -m pytest -n $(PYTEST_JOBS) --dist loadfile

demo: build
	tools/demo

lint: test-packages build
	JOBS=$(JOBS) tools/lint $(BUILD_DIR)

package: build
	cpack --config $(BUILD_DIR)/CPackConfig.cmake -B dist

configure:
	tools/install-packages tools/build-packages.txt
	cmake -S . -B $(BUILD_DIR) -G Ninja $(CMAKE_OPTIONS)

test-packages:
	tools/install-packages tools/build-packages.txt tools/test-packages.txt

clean:
	rm -rf $(BUILD_DIR)
