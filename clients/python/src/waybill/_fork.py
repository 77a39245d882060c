"""Forks. gRPC cannot work in a child unless nothing of it was in use at the fork, so all clients hang up for that moment."""

import os
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Protocol

from waybill._errors import invalid


class Connected(Protocol):
    def hang_up(self) -> None:
        """Returns once it has left gRPC."""

    def connect(self) -> None: ...

    def disown(self) -> None:
        """It has been inherited by a child."""


_MOMENT = 0.25

_lock = threading.RLock()
_clients: set[Connected] = set()
_in_transaction = ContextVar("in_transaction", default=False)
# How long a fork waits for gRPC to stop. It is zero until there has been a client.
_patience = 0.0
# The fork under way, or the one that made this process, found gRPC in use.
_busy = _spoilt = False


def register(client: Connected) -> None:
    global _patience
    if _spoilt:
        raise invalid("this process was forked while gRPC was in use, as inside a transaction's function; start it by spawn or forkserver")
    _patience = _patience or 5
    with _lock:
        _clients.add(client)
        client.connect()


def unregister(client: Connected) -> None:
    with _lock:
        if client in _clients:
            _clients.remove(client)
            client.hang_up()


@contextmanager
def staying_connected() -> Iterator[None]:
    """A transaction whose function forks would otherwise lose its node in every run."""
    token = _in_transaction.set(True)
    try:
        yield
    finally:
        _in_transaction.set(token.old_value is True)  # A coroutine that is dropped ends in another context, where reset fails.


def _grpc_runs() -> bool:
    for thread in Path("/proc/self/task").glob("*"):
        with suppress(OSError):  # The thread has ended.
            if (thread / "comm").read_bytes().startswith((b"grpc", b"event_engine", b"lifeguard")):
                return True
    return False


def _await_grpc() -> bool:
    """gRPC stops by itself a moment after its last channel has closed. Only its threads show that, and only on Linux."""
    global _patience
    end = time.monotonic() + _patience
    while (runs := _grpc_runs()) and time.monotonic() < end:
        time.sleep(0.002)
    time.sleep(0.01 if sys.platform == "linux" else _MOMENT)
    if runs:  # The program has channels of its own, so later forks would wait in vain too.
        _patience = _MOMENT
    return not runs


def _before() -> None:
    global _busy
    _lock.acquire()
    _busy = _in_transaction.get()
    if _patience and not _busy:
        for client in _clients:
            client.hang_up()
        _busy = not _await_grpc()


def _in_parent() -> None:
    try:
        if not _in_transaction.get():
            for client in _clients:
                client.connect()
    finally:
        _lock.release()


def _in_child() -> None:
    global _lock, _spoilt
    _lock, _spoilt = threading.RLock(), _spoilt or _busy
    while _clients:
        _clients.pop().disown()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before, after_in_parent=_in_parent, after_in_child=_in_child)
