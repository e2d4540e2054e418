"""Plays one story with the connect of docs/stock-clients.md, which the test puts in page.py. It needs no stubs."""

import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Iterator

import grpc

from page import connect

homeward, folder, service_config, story = sys.argv[1:]
channel, metadata = connect(folder + "/cluster.json", service_config)


def field(number: int, value: bytes) -> bytes:
    return bytes([number << 3 | 2, len(value)]) + value


def bet() -> bytes:
    terms = b"\x08\x01\x10\x01\x18\xfa\x01\x20\x0a"
    return field(1, b"south.final") + field(2, b"ana") + field(3, uuid.uuid4().hex.encode()) + field(4, terms)


def place(count: int) -> None:
    for _ in range(count):
        channel.unary_unary("/homeward.v1.BetService/PlaceBet")(bet(), metadata=metadata)


def fault(action: str, target: str) -> None:
    subprocess.run([homeward, "fault", action, target, "--dir", folder], check=True)


def bets_outlast(action: str) -> None:
    place(20)
    fault(action, "north")
    place(20)


def quiet_stream_notices_death() -> None:
    def batches() -> Iterator[bytes]:
        yield field(1, b"")
        threading.Event().wait()

    stream = channel.stream_stream("/homeward.v1.BetService/PlaceBets")(batches(), metadata=metadata, wait_for_ready=True)
    next(stream)
    time.sleep(10)  # By default the library would have stopped pinging by now.
    fault("kill", "north")
    fault("kill", "south")
    died = time.monotonic()
    assert stream.code() == grpc.StatusCode.UNAVAILABLE, stream
    print(f"noticed after {time.monotonic() - died:.1f} s")


if story == "quiet":
    quiet_stream_notices_death()
else:
    bets_outlast(story)
