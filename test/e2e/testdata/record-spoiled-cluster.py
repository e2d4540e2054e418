#!/usr/bin/env python3
"""Records disks whose indexes build 2920495c has spoiled, for spoiled_index_test.go:

    ./record-spoiled-cluster.py path/to/homeward-2920495c 2920495c-spoiled.zip

South's shard gets long rows. They hide other closed markets, a bet on one of which is then decided again. In the end they crash it.
North's shard gets a run that is half each of two real files, as a rebuild could leave it. The script joins those itself, since the
race cannot be timed. On north-1 links are missing at the seam, and the old build merges the run. On south-1 they repeat, and it crashes.
"""
import http.client
import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

BINARY, ARCHIVE = (Path(arg).resolve() for arg in sys.argv[1:])
WORK = Path(tempfile.mkdtemp())
DEV = WORK / "cluster"
PAGE = 4096
TERMS = {"selection": 1, "side": "SIDE_BACK", "price": 200, "stake": 10}


def homeward(*args: object) -> str:
    return subprocess.check_output([BINARY, *map(str, args)], env={"HOMEWARD_DIR": str(DEV)}, text=True)


def wait(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def call(method: str, **request: object) -> dict[str, Any]:
    """Asks north-1 until it decides."""
    cluster = json.loads((DEV / "cluster.json").read_text())
    headers = {"Content-Type": "application/json", "Authorization": "Bearer " + cluster["token"]}
    for _ in range(100):
        node = http.client.HTTPConnection(cluster["nodes"][0]["url"].removeprefix("http://"))
        try:
            node.request("POST", "/homeward.v1." + method, json.dumps(request), headers)
            answer: dict[str, Any] = json.load(node.getresponse())
            if answer.get("code") not in ("unavailable", "resource_exhausted"):
                return answer
        except OSError:
            pass
        finally:
            node.close()
        time.sleep(0.1)
    return {}


def bet(market: str, request_id: str) -> dict[str, Any]:
    record: dict[str, Any] = call("BetService/PlaceBet", market=market, account="ana", requestId=request_id, bet=TERMS)["record"]
    return record


def is_lost(market: str, request_id: str) -> bool:
    answer = call("BetService/GetBet", market=market, account="ana", requestId=request_id)
    return answer.get("code") == "not_found"


def create(markets: list[str]) -> None:
    call("MarketService/CreateMarkets", markets=[{"id": market, "selections": 1000} for market in markets])


def close(markets: list[str], removing: range = range(0)) -> None:
    for market in markets:
        if removing:
            call("MarketService/AmendMarket", market=market, requestId="amend", marketVersion=1, removedSelections=list(removing))
        call("MarketService/SetMarketStatus", market=market, requestId="close", status="MARKET_STATUS_CLOSED")


def checkpoint(prefix: str) -> None:
    create([f"{prefix}-{n}" for n in range(7400)])
    time.sleep(2)


def restart(node: str, meanwhile: Callable[[], object] = lambda: None) -> None:
    homeward("fault", "kill", node, "--dir", DEV)
    meanwhile()
    homeward("fault", "start", node, "--dir", DEV)
    time.sleep(8)


def runs(node: str) -> list[Path]:
    return sorted((DEV / node / "data/shard-index/north-0").glob("*.run"))


def has_logged(node: str, text: str) -> bool:
    return text in (DEV / "logs" / f"{node}.log").read_text()


def hide_markets() -> None:
    short, long = [f"south.short-{n}" for n in range(60)], [f"south.outright-{n}" for n in range(3)]
    create(short + long)
    for market in short:
        bet(market, "first")
    close(short)
    close(long, range(383, 518))
    checkpoint("south.a")
    restart("north-1")
    restart("south-1")
    hidden = [market for market in short if is_lost(market, "first")]
    print(len(hidden), "closed markets are hidden")
    assert any(bet(market, "first")["outcome"] == "OUTCOME_REJECTED" for market in hidden), "no bet was decided again: repeat this"



def join(node: str, mended_first: bool) -> None:
    run = runs(node)[1]
    original, inode = run.read_bytes(), run.stat().st_ino
    with run.open("r+b") as file:
        file.write(b"rot")
    wait(lambda: run.stat().st_ino != inode)
    first, second = (run.read_bytes(), original) if mended_first else (original, run.read_bytes())
    assert len(first) == len(second) and first != second, "the mended run has another size: repeat this"
    restart(node, lambda: run.write_bytes(first[: 10 * PAGE] + second[10 * PAGE :]))


def join_runs() -> None:
    over = [f"north.over-{n}" for n in range(200)]
    create(["north.busy", *over])
    close(over)
    checkpoint("north.a")
    for market in reversed(over):  # A mended run does not know the entry before these, so its pages end elsewhere.
        bet(market, "late")
    count = 0
    while len(runs("north-1")) < 2 or len(runs("south-1")) < 2:
        bet("north.busy", str(count))
        count += 1
    join("north-1", mended_first=True)
    join("south-1", mended_first=False)
    checkpoint("north.b")
    checkpoint("north.c")
    wait(lambda: len(runs("north-1")) == 1 and has_logged("south-1", "is out of order"))
    lost = sum(is_lost("north.busy", str(n)) for n in range(count))
    assert lost > 0, "the merged run lacks no bet: repeat this"
    print(lost, "bets are missing from a merged run")


with subprocess.Popen([BINARY, "dev", "--dir", DEV, *"--nodes 1 --shards 1 --port 0 --rtt 0 --witness-rtt 0".split()]) as dev:
    try:
        wait((DEV / "cluster.json").exists)
        token = homeward("token", "create", "retries", "--role", "bets").strip()
        hide_markets()
        join_runs()
        create(["south.longest"])
        close(["south.longest"], range(2, 201))
        homeward("export", "--out", WORK / "records.jsonl")
        checkpoint("south.b")
        assert has_logged("north-1", "panic")
    finally:
        dev.terminate()

KEPT = WORK / "kept"
(KEPT / "data").mkdir(parents=True)
(DEV / "homeward.toml").rename(KEPT / "homeward.toml")
for data in DEV.glob("*/data"):
    data.rename(KEPT / "data" / data.parent.name)
(KEPT / "token").write_text(token)  # It opens nothing but these disks.
lines = (WORK / "records.jsonl").read_text().splitlines(keepends=True)
(KEPT / "records.jsonl").write_text("".join(line for line in lines if "RECORD_KIND_BET" in line))
shutil.make_archive(str(ARCHIVE.with_suffix("")), "zip", KEPT)
shutil.rmtree(WORK)
