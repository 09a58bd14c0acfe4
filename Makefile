PREFIX ?= /usr/local
GOLANGCI_LINT ?= golangci-lint
PYFLAKES ?= pyflakes3
MYPY ?= mypy
VERSION ?= $(shell git describe --match 'v*' --always --dirty 2>/dev/null || echo unknown)
BUILD = CGO_ENABLED=0 go build -trimpath
LDFLAGS = -X github.com/kivane/kivo/internal/process/version.linked=$(VERSION)
# Tests that start the kivo binary have inputs that the test cache does not track.
TEST = go test -count=1 -timeout 30m
# Each guest and its cluster keep about three cores busy.
GUEST_COUNT ?= $(shell echo $$((($$(nproc) + 3) / 4)))
# Each script runs a cluster that holds leases in real time.
REGRESSION_JOB_COUNT ?= $(shell echo $$((($$(nproc) + 1) / 2)))
SEEDS ?= 0-2999
PREVIOUS_RELEASE ?= bin/previous-release/kivo

.PHONY: build test simulate test-short test-race test-race-mount test-guest test-regression test-upgrade demo install lint generate dist clean

build:
	$(BUILD) -ldflags='$(LDFLAGS)' -o bin/kivo ./cmd/kivo

# The clusters of kivo verify have their availability checked, which needs two cores each. So that package runs after the others.
test:
	$(TEST) $$(go list ./... | grep -vx '.*/tools/verify'); status=$$?; $(TEST) ./internal/tools/verify && exit $$status

# Runs SEEDS, one seed or a range, in the deterministic simulation. TRACE=1 prints the history of one seed.
simulate:
	$(TEST) -v ./internal/testing/simulation -run '^TestSeeds$$' -args -seeds $(SEEDS) $(if $(TRACE),-trace)

# Skips the tests that start processes and mounts.
test-short:
	$(TEST) -short ./...

test-race:
	scripts/test-race.sh ./...

# Runs one mount test on nodes and mounts that have the race detector. Their reports go to files, because a race fails no call.
test-race-mount:
	go build -race -o bin/race/kivo ./cmd/kivo
	rm -f bin/race/report.*
	KIVO_TEST_EXECUTABLE=$(CURDIR)/bin/race/kivo GORACE=log_path=$(CURDIR)/bin/race/report $(TEST) -run '^TestOperations$$' ./internal/mount
	! grep -s '' bin/race/report.* /dev/null | grep .

# Runs the mount tests that match RUN with their mounts in Debian's kernel, under emulation. See scripts/guest/run.sh.
test-guest:
	GUEST_SCRIPT=$(CURDIR)/scripts/guest/run.sh $(TEST) -timeout 80m -parallel $(GUEST_COUNT) -run '$(RUN)' $(FLAGS) \
		./internal/mount ./internal/client/lockclient ./internal/csi

# Runs the script of each fixed or open bug. Requires root. See regression/README.md.
test-regression: build
	python3 -B -m unittest discover --start-directory regression
	regression/run.py --jobs $(REGRESSION_JOB_COUNT)

# Runs clusters that mix this build with the binary PREVIOUS_RELEASE, which by default is built from the Git history.
test-upgrade: $(PREVIOUS_RELEASE)
	$(TEST) -run '$(RUN)' $(FLAGS) ./internal/testing/upgradetest -args -previous-release $(abspath $(PREVIOUS_RELEASE))

bin/previous-release/kivo: scripts/build-previous-release.sh
	scripts/build-previous-release.sh $@

demo: build
	bin/kivo dev demo

# mount(8) looks for mount.kivo only in /sbin, which needs root.
install: build
	install -D -m 755 bin/kivo $(DESTDIR)$(PREFIX)/bin/kivo
ifneq ($(filter /usr /usr/local,$(PREFIX)),)
	mkdir -p $(DESTDIR)/sbin
	ln -sf $(PREFIX)/bin/kivo $(DESTDIR)/sbin/mount.kivo
endif

lint:
	go vet ./...
	$(GOLANGCI_LINT) run
	$(PYFLAKES) regression scripts
	$(MYPY) --strict --cache-dir /dev/null scripts/peak.py scripts/scale_*.py

# Requires protoc.
generate:
	scripts/generate.sh

dist: dist-amd64 dist-arm64
	cd dist && sha256sum kivo-$(VERSION)-*.tar.gz >SHA256SUMS

dist-%: ARCHIVE = kivo-$(VERSION)-linux-$*
dist-%:
	GOOS=linux GOARCH=$* $(BUILD) -ldflags='-s $(LDFLAGS)' -o dist/$(ARCHIVE)/kivo ./cmd/kivo
	cp -r --parents LICENSE README.md CHANGELOG.md docs deploy journal client/example_test.go regression/README.md regression/*.txt dist/$(ARCHIVE)
	tar -C dist --owner=0 --group=0 --remove-files -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)

clean:
	rm -rf bin dist
