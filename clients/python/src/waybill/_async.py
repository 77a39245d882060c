"""The client for asyncio."""

import asyncio
import contextlib
import sys
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from typing import Self, TypeVar

from waybill import _feed, _versions
from waybill._base import BaseClient, BaseTransaction
from waybill._calls import to_keys
from waybill._data import (
    Absent,
    Add,
    Bytes,
    Committed,
    Delete,
    Equals,
    Fingerprint,
    Outcome,
    Put,
    Result,
    ResumePoint,
    Row,
    Span,
    Time,
    Version,
)
from waybill._lookup import Where, lookup_pages
from waybill._transaction import Run, transact
from waybill._waiting import OnLoop

T = TypeVar("T")


class AsyncTransaction(BaseTransaction):
    """One run of a transaction's function. It reads one snapshot, and sees its own writes."""

    def __init__(self, run: Run) -> None:
        super().__init__(run)
        self._turn = asyncio.Lock()

    async def get(self, key: Bytes, *, for_update: bool = False) -> Row | None:
        """With for_update it queues for the key, so that transactions that write it take turns instead of running again."""
        return (await self.get_many([key], for_update=for_update))[0]

    async def get_many(self, keys: Iterable[Bytes], *, for_update: bool = False) -> list[Row | None]:
        with self._run.call():
            wanted = to_keys(keys)
            async with self._turn:
                return await self._run.get_many(wanted, for_update)

    async def scan(self, span: Span, *, limit: int | None = None, reverse: bool = False) -> list[Row]:
        """A scan that reaches its limit has read only as far as its last row."""
        with self._run.call():
            async with self._turn:
                return await self._run.scan(span, limit, reverse)

    async def lookup(self, where: Where, *, limit: int | None = None, reverse: bool = False) -> list[Row]:
        """A row that enters or leaves the result before the commit makes the transaction run again."""
        with self._run.call():
            async with self._turn:
                return await self._run.lookup(where, limit, reverse)


class AsyncClient(BaseClient):
    """A client for one cluster, which any number of tasks may share. Calls fail over between its nodes until their time is up."""

    _waiter = OnLoop

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def get(self, key: Bytes, *, as_of: Time | None = None, timeout: float | None = None) -> Row | None:
        """Returns the key's row, or None if it is absent."""
        return await self._calls.get(key, as_of, timeout)

    async def get_many(self, keys: Iterable[Bytes], *, as_of: Time | None = None, timeout: float | None = None) -> list[Row | None]:
        """Reads up to 10,000 keys from one snapshot."""
        return await self._calls.get_many(keys, as_of, timeout)

    async def scan(
        self, span: Span, *, as_of: Time | None = None, limit: int | None = None, reverse: bool = False, timeout: float | None = None
    ) -> AsyncGenerator[Row, None]:
        """Yields the rows of one snapshot."""
        async with contextlib.aclosing(self._calls.pages(span, as_of, limit, reverse, timeout)) as pages:
            async for page in pages:
                for row in page:
                    yield row

    async def lookup(
        self, where: Where, *, as_of: Time | None = None, limit: int | None = None, reverse: bool = False, timeout: float | None = None
    ) -> AsyncGenerator[Row, None]:
        """Yields the rows that an index finds in one snapshot, in its order."""
        async with contextlib.aclosing(lookup_pages(self._calls, where, as_of, limit, reverse, timeout)) as pages:
            async for page in pages:
                for row in page:
                    yield row

    async def count(self, span: Span, *, as_of: Time | None = None, timeout: float | None = None) -> int:
        """Counts a span's rows on the nodes."""
        return await self._calls.count(span, as_of, timeout)

    async def fingerprint(self, span: Span, *, as_of: Time | None = None, timeout: float | None = None) -> Fingerprint:
        """Checksums a span's keys and values."""
        return await _versions.fingerprint(self._calls, span, as_of, timeout)

    async def history(self, key: Bytes, *, as_of: Time | None = None, timeout: float | None = None) -> AsyncGenerator[Version, None]:
        """Yields a key's kept versions, deletions included, newest first."""
        async with contextlib.aclosing(_versions.history_pages(self._calls, key, as_of, timeout)) as pages:
            async for page in pages:
                for version in page:
                    yield version

    async def wait(self, key: Bytes, after: Time, *, unproven: bool = False, timeout: float | None = None) -> Version | None:
        """Returns a key's first version after a time as soon as there is one, or None if there is none within the timeout."""
        return await _versions.wait(self._calls, key, after, unproven, timeout)

    async def cursor(self, span: Span, *, as_of: Time | None = None, timeout: float | None = None) -> ResumePoint:
        """Returns where a span's changes go on after its `resolved` time. Scan as of that time afterwards, and not before."""
        return await self._calls.cursor(span, as_of, self._calls.deadline(timeout))

    async def changes(
        self,
        span: Span,
        *,
        cursor: str | None = None,
        since: Time | None = None,
        unproven: bool = False,
        until: Time | None = None,
        follow: bool = False,
        part: tuple[int, int] | None = None,
        timeout: float | None = None,
    ) -> AsyncGenerator[Version | ResumePoint, None]:
        """Yields every version after a cursor or a time, each key's oldest first. part=(3, 16) is for the third of 16 consumers.

        A time from before a stop of all nodes needs unproven, since only a cursor shows whether writes were lost there.
        """
        feed = _feed.changes(self._calls, span, cursor, since, unproven, until, follow, part, timeout)
        async with contextlib.aclosing(feed) as batches:
            async for batch in batches:
                for change in batch:
                    yield change

    async def put(self, key: Bytes, value: Bytes, *, timeout: float | None = None) -> int:
        """Returns the commit's timestamp."""
        return await self._write(Put(key, value), timeout)

    async def delete(self, key: Bytes, *, timeout: float | None = None) -> int:
        """Returns the commit's timestamp."""
        return await self._write(Delete(key), timeout)

    async def txn(
        self,
        writes: Iterable[Put | Delete | Add] = (),
        *,
        conditions: Iterable[Equals | Absent] = (),
        gets: Iterable[Bytes] = (),
        id: str | None = None,
        timeout: float | None = None,
    ) -> Result:
        """Applies the writes if every condition holds. A repeat under the same id returns the first outcome."""
        return await self._calls.txn(writes, conditions, gets, id, timeout)

    async def update(self, function: Callable[[AsyncTransaction], Awaitable[T]], *, timeout: float | None = None) -> Committed[T]:
        """Runs a serializable transaction. The function runs again after a conflict or a lost node, so it should have no other effects."""
        return await self._transact(function, False, timeout)

    async def view(self, function: Callable[[AsyncTransaction], Awaitable[T]], *, timeout: float | None = None) -> Committed[T]:
        """Is `update` for a function that only reads."""
        return await self._transact(function, True, timeout)

    async def now(self, *, timeout: float | None = None) -> int:
        """Returns a timestamp at or above every acknowledged commit. Reads as of it fail with CONFLICT once all nodes have stopped."""
        return await self._calls.snapshot(timeout)

    async def txn_status(self, id: str, *, timeout: float | None = None) -> Outcome:
        """Says what became of a transaction. For one of `update`, `put` or `delete` the answer is final."""
        return await self._calls.status(id, self._calls.deadline(timeout))

    async def _transact(self, function: Callable[[AsyncTransaction], Awaitable[T]], read_only: bool, timeout: float | None) -> Committed[T]:
        async def call(run: Run) -> T:
            try:
                return await function(AsyncTransaction(run))
            except (SystemExit, KeyboardInterrupt) as error:
                raise _Exiting(error) from None

        async def run_once(run: Run) -> T:
            # gather and TaskGroup drop a cancellation that comes with a child's error, so only the caller's count shows it. A group
            # raises its own task's count too, hence another task. One that was not awaited meanwhile gets to its first call.
            before = _cancellations()
            try:
                return await asyncio.create_task(call(run))
            except _Exiting as exiting:
                raise exiting.args[0] from None
            finally:
                if _cancellations() > before and not isinstance(sys.exception(), asyncio.CancelledError | SystemExit | KeyboardInterrupt):
                    raise asyncio.CancelledError

        return await transact(self._calls, run_once, read_only, timeout)

    async def _write(self, write: Put | Delete, timeout: float | None) -> int:
        async def run_once(run: Run) -> None:
            run.write(write)

        return (await transact(self._calls, run_once, False, timeout)).timestamp


def _cancellations() -> int:
    return task.cancelling() if (task := asyncio.current_task()) else 0


class _Exiting(Exception):
    """Carries a function's SystemExit or KeyboardInterrupt out of its task, which would end the event loop with it."""
