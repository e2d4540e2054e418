#!/bin/bash
# Usage: bench/rebuild.sh PROGRAM [BETS [SCALE]]
#
# Places BETS on a cluster with no archive, and says what disk they take. Then, under the peak, it wipes a node three times, and
# times its vote and its copies. Last it kills South as soon as the wiped node votes. It runs any release, and needs jq.
# It audits nothing: homeward drill node-wipe does.
set -euo pipefail
program=$1 bets=${2:-30000000} scale=${3:-1}
dir=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$dir"' EXIT
TIMEFORMAT=%1Rs

homeward() { "$program" "$@" --dir "$dir/cluster"; }
await() {
	until { homeward status --json --timeout 200ms 2>/dev/null || true; } | jq -ne "input | $1" >/dev/null 2>&1; do sleep 0.1; done
}
votes='.nodes[0] | .replicas > 0 and .unvouched == 0'
whole="($votes) and all(.shards[]; .redundant)"
wipe() { homeward fault wipe north-1 && sleep 2 && homeward fault start north-1; } >/dev/null

"$program" dev --dir "$dir/cluster" --port 0 >/dev/null &
await "$whole"
homeward load --scale "$scale" --rate 300000 --hot-rate 0 --duration "$(jq -n "$bets / 300000 / $scale")s" --history= | grep ' all '
await "$whole"
echo "bytes in each copy: $(($(du -sbc "$dir"/cluster/{north,south}-*/data 2>/dev/null | tail -n 1 | cut -f 1) / 4))"

"$program" load --dir "$dir/cluster" --scale "$scale" --duration 5m --skip-create --history= >"$dir/load" 2>&1 &
for _ in 1 2 3; do
	sleep 5 && wipe
	before=$(wc -l <"$dir/load")
	echo "voted, and had every copy:" "$({ time { time await "$votes"; await "$whole"; }; } 2>&1 | xargs)"
	sleep 1
	echo "  each second's p99.9, in ms:" "$(awk -v before="$before" 'NR > before { print $5 }' "$dir/load" | xargs)"
done
wipe && await "$votes" && homeward fault kill south >/dev/null
echo "South is killed. Every shard takes bets in North after:"
time await 'all(.shards[]; (.owner // "" | startswith("north")) and .waiting == null)'
