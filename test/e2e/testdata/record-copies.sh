#!/bin/bash
# Records both stores and a backup of one version of Homeward, for the tests that restore them:
#
#     ./record-copies.sh path/to/homeward-VERSION VERSION-copies.zip
#
# The cluster has had a salvage. The archive also holds the records as that version exported them,
# and no key or token. It is never made again.
set -euo pipefail
binary=$(realpath "$1") archive=$(realpath "$2") work=$(mktemp -d)
export HOMEWARD_DIR=$work/cluster
homeward() { "$binary" "$@"; }
bets() {
	for i in $(seq 120); do
		for market in north.derby south.final; do homeward bet place $market ana "$1-$i" --selection 1 --price 250 --stake 10 >/dev/null; done
	done
}
await_stores() {
	homeward heads >"$work/heads"
	for store in north south; do
		until homeward verify "file://$work/$store" --heads "$work/heads" >/dev/null 2>&1; do sleep 1; done
	done
}
trap 'kill "$dev" 2>/dev/null || true; wait; rm -rf "$work"' EXIT

mkdir "$work/north" "$work/south"
"$binary" dev --dir "$HOMEWARD_DIR" --nodes 1 --copies 1 --shards 2 --port 0 --rtt 0 --witness-rtt 0 \
	--volume-bytes 4KiB --keep-local 0s --archive "north=file://$work/north,south=file://$work/south" &
dev=$!
until homeward status 2>/dev/null >&2 && homeward market create north.derby south.final {north,south}.race-{1..5} --selections 3; do sleep 1; done
bets before
homeward backup "$work/backup"
await_stores

homeward salvage --yes | tee "$work/salvage"
homeward market reopen --all --halt "$(grep -o 'salvaged-[0-9a-f]*' "$work/salvage" | head -n 1)"
bets after
homeward market close south.final
homeward backup "$work/backup"
await_stores
homeward export --out "$work/records.jsonl"
kill "$dev" && wait "$dev"

cd "$work"
python3 -m zipfile --create "$archive" north south backup records.jsonl
