# Entry points. CMake does the build; SANITIZER=address or SANITIZER=thread selects another build tree.
SANITIZER ?=
BUILD_DIRECTORY ?= build$(if $(SANITIZER),-$(SANITIZER))
JOB_COUNT ?= $(shell nproc)
CONFIGURE = cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING -DTALLYDB_SANITIZER=$(SANITIZER)
BUILD = cmake --build $(BUILD_DIRECTORY) -j $(JOB_COUNT)
TESTED_DIRECTORY = $(BUILD_DIRECTORY)
PYTHON = TALLYDB_BUILD_DIRECTORY=$(abspath $(TESTED_DIRECTORY)) /usr/bin/python3
# `--dist loadgroup` assigns one test at a time, so that one worker does not get all slow tests.
PYTEST = $(PYTHON) -m pytest -n $$(( ($(JOB_COUNT) + 3) / 4 )) --dist loadgroup

.PHONY: all demo release package build-tests test test-full test-release test-long lint format clean

all:
	scripts/install_packages.sh build
	$(CONFIGURE)
	$(BUILD) --target tallydb

demo: all
	scripts/install_packages.sh demo
	scripts/demo.sh

release:
	scripts/install_packages.sh build release
	scripts/build_release.sh $(JOB_COUNT)

package: release
	scripts/install_packages.sh package
	cd build-release && cpack

build-tests:
	scripts/install_packages.sh build package test
	$(CONFIGURE) -DTALLYDB_BUILD_TESTS=ON
	$(BUILD)

test: build-tests
	ctest --test-dir $(BUILD_DIRECTORY) -j $(JOB_COUNT) --output-on-failure --label-exclude long
	$(PYTEST) -m quick

test-full: build-tests
	$(PYTEST) -m "not quick and not long"

# The Python tests of `test` and `test-full`, on the executable that `package` ships.
test-release: TESTED_DIRECTORY = build-release
test-release: build-tests release
	ln -sfr $(BUILD_DIRECTORY)/power_loss_file_system $(BUILD_DIRECTORY)/libclock_offset.so build-release
	$(PYTEST) -m "not long"

test-long: build-tests
	$(PYTHON) tests/run_long_tests.py --core-count $(JOB_COUNT)

lint: build-tests
	scripts/install_packages.sh lint
	scripts/lint.sh

format:
	git ls-files --cached --others --exclude-standard '*.cc' '*.h' | xargs clang-format-16 -i

clean:
	rm -rf build build-release build-address build-thread
