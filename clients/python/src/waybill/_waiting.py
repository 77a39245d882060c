"""The two ways to wait. All else is written once, as coroutines, which under `Blocking` never suspend."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncGenerator, Coroutine, Generator
from concurrent.futures import Future
from typing import Any, Protocol, TypeVar, cast

T = TypeVar("T")


class Waiter(Protocol):
    async def wait(self, future: Future[Any], seconds: float) -> None:
        """Returns once the future is done or the time is up."""


class Blocking:
    async def wait(self, future: Future[Any], seconds: float) -> None:
        with contextlib.suppress(TimeoutError):
            future.exception(seconds)


class OnLoop:
    async def wait(self, future: Future[Any], seconds: float) -> None:
        loop = asyncio.get_running_loop()
        woken: asyncio.Future[None] = loop.create_future()

        def wake() -> None:
            if not woken.done():
                woken.set_result(None)

        def wake_from_thread(_: object) -> None:
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(wake)

        future.add_done_callback(wake_from_thread)
        timer = loop.call_later(seconds, wake)
        try:
            await woken
        finally:
            timer.cancel()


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
        self._waiter, self._node_timeout = waiter, node_timeout
        self._began = time.monotonic()
        self._end = self._began + seconds
        self.failures = 0

    def left(self) -> float:
        return max(self._end - time.monotonic(), 0)

    def patience(self) -> float:
        """How long the next try may take. It grows, so that a call that needs long gets through in the end."""
        return min(self._node_timeout + time.monotonic() - self._began, self.left())

    async def back_off(self) -> bool:
        """Waits longer after each failure, and reports whether there is time left."""
        self.failures += 1
        await self._waiter.wait(Future(), min(random.random() * min(2 ** min(self.failures, 8), 250) / 1000, self.left()))
        return self.left() > 0
