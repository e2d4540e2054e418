#!/bin/sh
# Runs the tests of `make test`, the slow ones of test/e2e and a short chaos drill under the race detector. It needs a C compiler.
set -eu
cd "$(dirname "$0")/.."

work=$(mktemp -d)
trap 'cat "$work"/race.* 2>/dev/null || true; rm -rf "$work"' EXIT

# Through the environment, the flag also reaches the servers that tests build.
# Tests kill servers, so a race is noticed by its report, and not by an exit code.
export CGO_ENABLED=1 GOFLAGS="${GOFLAGS-} -race" GORACE="log_path=$work/race"

# A few packages at a time: the detector makes each several times hungrier.
HOMEWARD_SLOW=1 go test -short -count 1 -timeout 40m -p 4 -parallel 4 github.com/kestrel-odds/homeward/...
# These need root, so -short leaves them out.
go test -count 1 -run 'TestFullDisks|TestAStreamOutlives' ./test/e2e ./internal/transport/peer
go test -C bench -count 1 ./...

go build -o "$work/homeward" ./cmd/homeward
"$work/homeward" drill chaos --seed 1 --duration 30s --rate 200 --markets 100 --shards 2 --nodes 2

if ls "$work"/race.* >/dev/null 2>&1; then
	echo "A server had a data race:" >&2
	exit 1
fi
echo "No data races."
