#!/bin/bash
# Records what one version of Homeward leaves on disk, for the tests in upgrade_test.go:
#
#     ./record-cluster.sh path/to/homeward-VERSION VERSION.zip
#
# The archive holds the configuration, every node's data directory, a backup, and the
# records as that version exported them. It holds no key or token. An archive is never
# made again: when a format changes, add one from the last version that wrote the old format.
set -euo pipefail
binary=$(realpath "$1") archive=$(realpath "$2") work=$(mktemp -d)
export HOMEWARD_DIR=$work/cluster
homeward() { "$binary" "$@"; }
bet() { homeward bet place "$1" "$2" "$3" --selection 1 --price 250 --stake "$4" "${@:5}"; }
start() {
	"$binary" dev --dir "$HOMEWARD_DIR" --nodes 2 --shards 2 --port 0 --rtt 0 --witness-rtt 0 &
	dev=$!
	until homeward status 2>/dev/null >&2 && homeward market create north.derby --selections 3; do sleep 1; done
}
stop() { kill "$dev" && wait "$dev"; }
trap 'kill "$dev" 2>/dev/null || true; wait; rm -rf "$work"' EXIT

start
homeward token create old-wallet --role bets >/dev/null
homeward market create north.closed south.suspended south.reopened south.race-{1..4}
homeward market create north.capped --min-stake 10 --max-stake 1000 --max-liability 1500
for market in north.derby north.closed south.suspended south.reopened south.race-{1..4}; do
	bet $market ana first 300
	bet $market bo first 70 --side lay --via south
done
for stake in 5 1001 1000 600 400; do bet north.capped ana "stake-$stake" $stake; done
bet north.unknown ana first 100
homeward bet resolve north.derby ana never-sent
homeward market close north.closed
homeward market suspend south.suspended
homeward market suspend south.reopened
homeward market reopen south.reopened --market-version 2
for market in north.closed south.suspended south.reopened; do bet $market ana second 100; done
homeward backup "$work/backup"

# New epochs, and entries that the witness holds for a dead region.
homeward fault kill north --dir "$HOMEWARD_DIR"
bet north.derby ana during-outage 100 --via south
stop

# Each boot finalizes a segment. Bets that are sent one by one each take an entry, and so
# reach a checkpoint of the index in few bytes.
start
homeward market create north.busy
python3 - "$HOMEWARD_DIR/cluster.json" <<'PYTHON'
import http.client, json, sys
cluster = json.load(open(sys.argv[1]))
node = http.client.HTTPConnection(cluster["nodes"][0]["url"].removeprefix("http://"))
headers = {"Content-Type": "application/json", "Authorization": "Bearer " + cluster["token"]}
for i in range(7400):
    terms = {"selection": 1, "side": "SIDE_BACK", "price": 200, "stake": 10}
    node.request("POST", "/homeward.v1.BetService/PlaceBet", json.dumps({"market": "north.busy", "account": "cy", "requestId": str(i), "bet": terms}), headers)
    answer = node.getresponse()
    body = answer.read()
    assert answer.status == 200, body
PYTHON
bet north.derby ana last 100
homeward backup "$work/backup"
homeward export --out "$work/records.jsonl"
homeward fault kill south-2 --dir "$HOMEWARD_DIR" # One disk is left by a crash, and the rest by a clean stop.
stop

cd "$work"
mv cluster/homeward.toml .
for data in cluster/*/data; do mkdir -p data && mv "$data" "data/$(basename "$(dirname "$data")")"; done
python3 -m zipfile --create "$archive" homeward.toml data backup records.jsonl
