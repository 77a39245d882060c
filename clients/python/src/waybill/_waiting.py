"""The two ways to wait. All else is written once, as coroutines, which under `Blocking` never suspend."""

import asyncio
import contextlib
import inspect
import itertools
import random
import signal
import threading
import time
import traceback
from collections.abc import AsyncGenerator, Coroutine, Generator
from types import FrameType
from typing import Any, Generic, Protocol, TypeAlias, TypeVar, cast

from waybill._errors import WaybillError

T = TypeVar("T")


# The longest wait that every platform's timers take.
_LONGEST = 4e6
# A try with less time than this would only hide why the earlier ones failed.
_SHORTEST_TRY = 0.05
# A follower that has waited out a long outage must still leave a node that is silent.
_MOST_GRACE = 30.0


class Bell(Protocol):
    """Wakes one caller."""

    def ring(self) -> None:
        """Any thread may call this."""

    async def wait(self, seconds: float) -> None:
        """Returns once it has rung or the time is up."""


Waiter: TypeAlias = type[Bell]


class Blocking:
    """A signal's handler may raise anything, anywhere. That can leave a Future or a Condition locked, but cannot upset a bare lock.

    A SimpleQueue would wait for ever if a short time limit passed as its wait began.
    """

    def __init__(self) -> None:
        self._silent = threading.Lock()
        self._silent.acquire()

    def ring(self) -> None:
        with contextlib.suppress(RuntimeError):  # It has rung already.
            self._silent.release()

    async def wait(self, seconds: float) -> None:
        try:
            self._silent.acquire(timeout=min(seconds, _LONGEST))
        except WaybillError as error:
            error._from_handler = True
            raise


def from_handler(error: BaseException, handled: BaseException | None, failure: BaseException | None) -> bool:
    """Reports whether a signal's handler has raised it, or one that it wraps."""
    chain = [error]
    for link in chain:
        wrapped = [link.__cause__, link.__context__, *(link.exceptions if isinstance(link, BaseExceptionGroup) else ())]
        # One that the caller was handling before the call has ended no run.
        chain.extend(each for each in wrapped if each and each is not handled and each not in chain)
    failing: set[FrameType] = set()
    for frame, _ in traceback.walk_tb(failure.__traceback__ if failure else None):
        if frame not in failing:
            failing.update(caller for caller, _ in traceback.walk_stack(frame))
    return any(_is_handler(frame, frame in failing) for link in chain for frame, _ in traceback.walk_tb(link.__traceback__))


def _is_handler(frame: FrameType, made_the_failed_call: bool) -> bool:
    """Goes by what is left of a handler's two arguments: the signal's number, and the frame that it has interrupted."""
    given, deleted = inspect.getargvalues(frame), object()
    rest = given.locals.get(given.varargs, (deleted, deleted)) if given.varargs else ()
    arguments = [*(given.locals.get(name, deleted) for name in given.args), *(rest if isinstance(rest, tuple) else ())]
    if frame.f_back is not None and any(argument is frame.f_back for argument in arguments):
        return True
    if made_the_failed_call:  # Any function may show the weaker signs.
        return False
    for number, interrupted in itertools.pairwise(arguments):
        is_signal = type(number) is int and number in signal.valid_signals()
        if (interrupted is deleted and (is_signal or number is deleted)) or (is_signal and _handles(frame, number)):
            return True
    return False


def _handles(frame: FrameType, number: int) -> bool:
    handler = signal.getsignal(number)
    return getattr(getattr(handler, "func", handler), "__code__", None) is frame.f_code


class OnLoop:
    def __init__(self) -> None:
        self._loop, self._rung = asyncio.get_running_loop(), asyncio.Event()

    def ring(self) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed.
            self._loop.call_soon_threadsafe(self._rung.set)

    async def wait(self, seconds: float) -> None:
        timer = self._loop.call_later(min(seconds, _LONGEST), self._rung.set)
        try:
            await self._rung.wait()
        finally:
            timer.cancel()
            self._rung.clear()


class Slot(Generic[T]):
    """Takes a value from one of the client's threads to a caller."""

    def __init__(self, waiter: Waiter) -> None:
        self._bell = waiter()
        self._value: T | None = None

    def fill(self, value: T) -> None:
        self._value = value
        self._bell.ring()

    async def take(self, seconds: float) -> T | None:
        await self._bell.wait(seconds)
        return self._value


def finish(coroutine: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that waits only by `Blocking`."""
    try:
        coroutine.send(None)
    except StopIteration as end:
        return cast(T, end.value)
    raise RuntimeError("a blocking call was suspended")


def finish_each(items: AsyncGenerator[T, None]) -> Generator[T, None, None]:
    try:
        while True:
            yield finish(items.asend(None))
    except StopAsyncIteration:
        return
    finally:
        finish(items.aclose())


class Deadline:
    """One call's time, over all its tries."""

    def __init__(self, waiter: Waiter, seconds: float, node_timeout: float) -> None:
        self.waiter, self._node_timeout = waiter, node_timeout
        self._began = time.monotonic()
        self._end = self._began + seconds
        self._shortest = min(_SHORTEST_TRY, seconds / 10)
        self.failures = 0
        # That of its last request. Any other error, even a WaybillError, may be from a signal's handler.
        self.failure: WaybillError | None = None

    def left(self) -> float:
        return max(self._end - time.monotonic(), 0)

    def patience(self) -> float:
        """How long the next try's node may be silent. It grows, so that a call gets through a network that stalls."""
        return self._node_timeout + (min(time.monotonic() - self._began, _MOST_GRACE) if self.failures else 0)

    async def back_off(self) -> bool:
        """Waits longer after each failure, and reports whether there is time left."""
        self.failures += 1
        pause = random.random() * min(2 ** min(self.failures, 8), 250) / 1000
        last = self.left() < pause + self._shortest
        await self.waiter().wait(self.left() if last else pause)
        return not last and self.left() > 0
