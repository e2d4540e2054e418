#!/bin/bash
# Pays a file of a million payouts from the hot market, 10 s into the peak. Run it after make build.
# Usage: bench/payouts.sh [SCALE [SECONDS]]. The latencies are those of the bets.
set -eu
scale=${1:-1} seconds=${2:-30}
work=$(mktemp -d)
export HOMEWARD_DIR=$work/cluster
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

total=$(awk -v scale="$scale" -v file="$work/payouts.csv" 'BEGIN {
	print "account,request_id,amount" >file
	for (i = 0; i < 1000000 * scale; i++) {
		total += amount = 1 + int(rand() * 2000)
		printf "a%d,win:%d,%d\n", rand() * 3000000, i, amount >file
	}
	printf "%.0f", total
}')

bin/homeward dev --port 0 >"$work/dev.log" 2>&1 &
until bin/homeward status >/dev/null 2>&1; do kill -0 $! && sleep 0.2 || exit 1; done
bin/homeward load --scale "$scale" --duration "${seconds}s" --history '' >"$work/load.log" &
load=$!
until grep -Eq '^ *10 ?s' "$work/load.log"; do kill -0 $load && sleep 0.1 || exit 1; done
TIMEFORMAT='the payouts took %1R s'
time bin/homeward market payout north.hot --file "$work/payouts.csv" --total "$total"
wait $load
cat "$work/load.log"
