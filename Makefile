.PHONY: build release test-release test test-long test-long-sim test-long-rest test-integration race fuzz lint demo bench generate known-misses mutants model

MODULE = github.com/kestrel-odds/homeward
# The server's module and the SDK's two, api and client. The pattern ./... would leave those out.
PACKAGES = $(MODULE)/...

build:
	CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/kestrel-odds/homeward/internal/base/version.commit=$$(git describe --tags --match 'v[0-9]*' --always --dirty 2>/dev/null)" -o bin/homeward ./cmd/homeward

# make release [VERSION=v1.2.0]: archives, Debian packages, container images and checksums, in dist/.
release:
	go run -C release . -version '$(VERSION)'

# Opens what make release wrote, and runs the README's first bet from the archive.
test-release: release
	go vet -C release ./... && tool=$$(go tool -n staticcheck) && cd release && $$tool ./...
	go test -C release -count 1 ./...

# The tests of real processes mostly wait, so four at a time suit two cores as well as many.
test: lint
	go test -short -timeout 9m -parallel 4 $(PACKAGES)

# The packages in which -short leaves something out: longer searches, and tests that need root or strace.
test-long: test-long-sim test-long-rest

# It keeps every core busy, which would make the leases of real nodes lapse.
test-long-sim:
	go test -count 1 -timeout 40m ./internal/lab/sim

test-long-rest:
	go test -count 1 -timeout 30m -p 2 -parallel 4 \
		$$(grep -rl --include '*_test.go' 'testing.Short()' api client cmd internal test | grep -v -e ^test/integration -e ^internal/lab/sim/ | xargs dirname | sort -u | sed 's|^|$(MODULE)/|')

# Homeward beside the real PostgreSQL, Chromium, Prometheus, HAProxy, Node.js and Java; see test/integration/doc.go.
# It lints the TypeScript and the Java too.
# It also checks the modules that the server does not depend on, which take long to fetch and build.
test-integration:
	for module in bench test/integration test/promises; do \
		go vet -C $$module ./... && (tool=$$(go tool -n staticcheck) && cd $$module && $$tool ./...) || exit 1; done
	go test -C bench ./...
	go test -C test/integration -count 1 -p 2 -timeout 30m ./...

race:
	test/race.sh

# make fuzz [INPUTS=450000] [WORKERS=4]: that many inputs for each fuzz target, but for a few slow ones.
fuzz:
	test/fuzz.sh $(or $(INPUTS),450000) $(WORKERS)

lint:
	@test -z "$$(gofmt -l .)" || { echo "run gofmt -w on:"; gofmt -l .; exit 1; }
	go vet $(PACKAGES)
	go tool staticcheck $(PACKAGES)
	go build -C api ./...
	go build -C client ./...

demo: build
	bin/homeward demo

# make bench [ONLY=peak,json] [SCALE=0.1] [QUICK=1] [OUT=folder] [DATA=folder]; see bench/README.md.
bench: build
	go build -C bench -o ../bin/bench .
	bin/bench -commit "$$(git describe --always --dirty)" -only '$(ONLY)' -scale $(or $(SCALE),1) \
		$(if $(QUICK),-quick) $(if $(RUNGS),-rungs '$(RUNGS)') $(if $(OUT),-out '$(OUT)') $(if $(DATA),-data '$(DATA)')

generate:
	go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate proto --template proto/buf.gen.yaml

# Plays the whole matrix, and rewrites the list of the cells that miss a limit on time.
known-misses: build
	bin/homeward sim --matrix --known-misses .ci/known-misses --update

# Plants bugs, one at a time. The simulator, or the test that a bug names, must catch each.
mutants:
	go run ./internal/lab/mutants

# Checks the Promela models of the protocol exhaustively. Needs Spin.
model:
	model/check.sh
