# The common tasks. CMakePresets.json holds the build configurations.
PREFIX ?= /usr/local
JOBS ?= $(shell nproc)
PYTHON ?= python3
# `make PGO=0` omits the training run of profile-guided optimization.
PGO ?= 1

CONFIGURE := cmake --preset release --log-level=WARNING >/dev/null
CONFIGURE_OPTIMIZED := profile=$(if $(filter 1,$(PGO)),$$(scripts/train-profile $(JOBS))) && \
	$(CONFIGURE) -DSPRAY_PROFILE_INPUT="$$profile"
BUILD := cmake --build --preset release --parallel $(JOBS)

.PHONY: build demo test lint bench compare install package torch test-torch lint-torch clean \
	configure-torch build-torch-tests
.NOTPARALLEL:

build:
	@scripts/install-dependencies build
	$(CONFIGURE_OPTIMIZED)
	$(BUILD) --target products examples/all

demo:
	@scripts/install-dependencies build
	$(CONFIGURE)
	$(BUILD) --target spray-demo
	build/bin/spray-demo

# CMake leaves out the tests whose packages it does not find, so they are installed first.
test:
	@scripts/install-dependencies build test
	$(CONFIGURE_OPTIMIZED)
	$(BUILD)
	ctest --preset release --parallel $(JOBS)

lint:
	@scripts/install-dependencies build lint
	scripts/lint $(JOBS)

# `make bench BASELINE=HEAD~1` also builds that commit, and runs the two in turns.
bench: build
	bench/speed/measure.py $(if $(BASELINE),--baseline '$(BASELINE)' --repeats 3)

compare: build
	bench/transport/compare.py --jobs $(JOBS) --update-docs

install: build
	cmake --install build --prefix $(PREFIX)

# Debian's libfabric looks for providers in the multiarch library directory.
package:
	@scripts/install-dependencies build package
	$(CONFIGURE_OPTIMIZED) -DCMAKE_INSTALL_LIBDIR=lib/$$(dpkg-architecture -qDEB_HOST_MULTIARCH)
	$(BUILD) --target products
	umask 022 && cpack --config build/CPackConfig.cmake -B build

torch: configure-torch
	cmake --build build-torch --parallel $(JOBS) --target spray_torch
	cmake --install build-torch --component torch

test-torch: build-torch-tests
	ctest --test-dir build-torch/tests/system/torch --output-on-failure --parallel $(JOBS)

lint-torch:
	@scripts/install-dependencies build lint
	cmake --preset lint -B build-torch-lint -DSPRAY_TORCH_PYTHON="$$(command -v '$(PYTHON)')" >/dev/null
	printf '%s\n' src/host/torch/*.cpp | xargs -n 1 -P $(JOBS) clang-tidy-19 --quiet -p build-torch-lint

clean:
	rm -rf build build-asan build-tsan build-lint build-baseline build-torch build-torch-lint

build-torch-tests: configure-torch
	cmake --build build-torch --parallel $(JOBS) --target spray_torch spray

configure-torch:
	@scripts/install-dependencies build test
	$(CONFIGURE) -B build-torch -DSPRAY_TORCH_PYTHON="$$(command -v '$(PYTHON)')"
