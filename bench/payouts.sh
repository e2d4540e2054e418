#!/bin/bash
# Pays a file of a million payouts from the hot market, 10 s into the peak. Run it after make build.
# Usage: bench/payouts.sh [SCALE [SECONDS]]. The latencies are those of the bets.
set -eu
scale=${1:-1} seconds=${2:-30}
work=$(mktemp -d)
export HOMEWARD_DIR=$work/cluster
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

awk -v scale="$scale" 'BEGIN {
	print "account,request_id,amount"
	for (i = 0; i < 1000000 * scale; i++) printf "a%d,win:%d,%d\n", rand() * 3000000, i, 1 + rand() * 2000
}' >"$work/payouts.csv"

bin/homeward dev --port 0 >"$work/dev.log" 2>&1 &
until bin/homeward status >/dev/null 2>&1; do kill -0 $! && sleep 0.2 || exit 1; done
bin/homeward load --scale "$scale" --duration "${seconds}s" --history '' >"$work/load.log" &
load=$!
until grep -Eq '^ *10 ?s' "$work/load.log"; do kill -0 $load && sleep 0.1 || exit 1; done
TIMEFORMAT='the payouts took %1R s'
time bin/homeward market payout north.hot --file "$work/payouts.csv"
wait $load
cat "$work/load.log"
