"""Forks. gRPC cannot work in a child unless nothing of it was in use at the fork, so all clients hang up for that moment."""

import functools
import os
import sys
import threading
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, ParamSpec, Protocol, TypeVar

from waybill._errors import invalid

P = ParamSpec("P")
T = TypeVar("T")


class Connected(Protocol):
    def hang_up(self) -> None:
        """Returns once it has left gRPC."""

    def connect(self) -> None: ...

    def disown(self) -> None:
        """It has been inherited by a child."""


_MOMENT, _GRACE = 0.25, 2.0

_pid = os.getpid()
_lock = threading.RLock()
_clients: set[Connected] = set()
# The calls under way. One that a fork has cut has the time until which further forks wait for it.
_calls: dict[object, list[float]] = {}
_hung_up = False
# How long a fork waits for gRPC to stop. It is zero until there has been a client.
_patience = 0.0
# The fork under way, or the one that made this process, found gRPC in use.
_busy = _spoilt = False


def notice() -> None:
    """A fork that is made from C, as by uWSGI, runs no hooks. Only the process's ID shows it, and no client has hung up for it."""
    global _busy
    if os.getpid() != _pid:
        _busy = bool(_clients)
        _in_child()


def register(client: Connected) -> None:
    global _patience
    notice()
    if _spoilt:
        raise invalid(
            "this process was forked while gRPC was in use, as inside a transaction's function, or from C beside an open client; "
            "start it by spawn or forkserver, or make no client before the fork"
        )
    _patience = _patience or 5
    with _lock:
        _clients.add(client)
        client.connect()


def unregister(client: Connected) -> None:
    notice()
    with _lock:
        if client in _clients:
            _clients.remove(client)
            client.hang_up()


def cut_only_once(call: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, Coroutine[Any, Any, T]]:
    """A call would never end in a program that forks more often than that takes, or a transaction whose function forks."""

    @functools.wraps(call)
    async def listed(*args: P.args, **options: P.kwargs) -> T:
        name = object()
        try:
            _calls[name] = []
            return await call(*args, **options)
        finally:
            _calls.pop(name, None)

    return listed


def _await_cut_calls() -> bool:
    while ends := [end for cut in _calls.copy().values() for end in cut]:
        if time.monotonic() > min(ends):
            return False
        time.sleep(0.002)
    return True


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
    global _busy, _hung_up
    notice()
    _lock.acquire()
    _busy, _hung_up = bool(_patience), False
    if _busy and _await_cut_calls():
        _hung_up = True
        for client in _clients:
            client.hang_up()
        for cut in _calls.copy().values():
            cut.append(time.monotonic() + _GRACE)
        _busy = not _await_grpc()


def _in_parent() -> None:
    try:
        if _hung_up:
            for client in _clients:
                client.connect()
    finally:
        _lock.release()


def _in_child() -> None:
    global _lock, _pid, _spoilt
    _lock, _spoilt = threading.RLock(), _spoilt or _busy
    _calls.clear()
    for client in _clients.copy():
        client.disown()
    _clients.clear()
    _pid = os.getpid()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before, after_in_parent=_in_parent, after_in_child=_in_child)
