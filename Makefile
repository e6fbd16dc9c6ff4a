# The common tasks. CMakePresets.json holds the build configurations.
PREFIX ?= /usr/local
JOBS ?= $(shell nproc)

BUILD := cmake --build --preset release --parallel $(JOBS)

.PHONY: build demo test lint bench compare install package clean configure
.NOTPARALLEL:

build: configure
	$(BUILD) --target products examples/all

demo: configure
	$(BUILD) --target spray-demo
	build/bin/spray-demo

test: configure
	@scripts/install-dependencies test
	$(BUILD)
	ctest --preset release --parallel $(JOBS)

lint:
	@scripts/install-dependencies build lint
	scripts/lint $(JOBS)

bench: build
	bench/speed/measure.py

compare: build
	bench/transport/compare.py --jobs $(JOBS) --update-docs

install: build
	cmake --install build --prefix $(PREFIX)

package: build
	@scripts/install-dependencies package
	cpack --config build/CPackConfig.cmake -B build

clean:
	rm -rf build build-asan build-tsan build-lint

configure:
	@scripts/install-dependencies build
	cmake --preset release --log-level=WARNING >/dev/null
