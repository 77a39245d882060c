"""The blocking client."""

import contextlib
import threading
from collections.abc import Callable, Generator, Iterable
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
from waybill._waiting import Blocking, finish, finish_each

T = TypeVar("T")


class Transaction(BaseTransaction):
    """One run of a transaction's function. It reads one snapshot, and sees its own writes."""

    def __init__(self, run: Run) -> None:
        super().__init__(run)
        self._turn = threading.Lock()

    def get(self, key: Bytes, *, for_update: bool = False) -> Row | None:
        """With for_update it queues for the key, so that transactions that write it take turns instead of running again."""
        return self.get_many([key], for_update=for_update)[0]

    def get_many(self, keys: Iterable[Bytes], *, for_update: bool = False) -> list[Row | None]:
        with self._run.call():
            wanted = to_keys(keys)  # They may come from code that reads too.
            with self._turn:
                return finish(self._run.get_many(wanted, for_update))

    def scan(self, span: Span, *, limit: int | None = None, reverse: bool = False) -> list[Row]:
        """A scan that reaches its limit has read only as far as its last row."""
        with self._run.call(), self._turn:
            return finish(self._run.scan(span, limit, reverse))

    def lookup(self, where: Where, *, limit: int | None = None, reverse: bool = False) -> list[Row]:
        """A row that enters or leaves the result before the commit makes the transaction run again."""
        with self._run.call(), self._turn:
            return finish(self._run.lookup(where, limit, reverse))


class Client(BaseClient):
    """A client for one cluster, which any number of threads may share. Calls fail over between its nodes until their time is up."""

    _waiter = Blocking

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def get(self, key: Bytes, *, as_of: Time | None = None, timeout: float | None = None) -> Row | None:
        """Returns the key's row, or None if it is absent."""
        return finish(self._calls.get(key, as_of, timeout))

    def get_many(self, keys: Iterable[Bytes], *, as_of: Time | None = None, timeout: float | None = None) -> list[Row | None]:
        """Reads up to 10,000 keys from one snapshot."""
        return finish(self._calls.get_many(keys, as_of, timeout))

    def scan(
        self, span: Span, *, as_of: Time | None = None, limit: int | None = None, reverse: bool = False, timeout: float | None = None
    ) -> Generator[Row, None, None]:
        """Yields the rows of one snapshot."""
        with contextlib.closing(finish_each(self._calls.pages(span, as_of, limit, reverse, timeout))) as pages:
            for page in pages:
                yield from page

    def lookup(
        self, where: Where, *, as_of: Time | None = None, limit: int | None = None, reverse: bool = False, timeout: float | None = None
    ) -> Generator[Row, None, None]:
        """Yields the rows that an index finds in one snapshot, in its order."""
        with contextlib.closing(finish_each(lookup_pages(self._calls, where, as_of, limit, reverse, timeout))) as pages:
            for page in pages:
                yield from page

    def count(self, span: Span, *, as_of: Time | None = None, timeout: float | None = None) -> int:
        """Counts a span's rows on the nodes."""
        return finish(self._calls.count(span, as_of, timeout))

    def fingerprint(self, span: Span, *, as_of: Time | None = None, timeout: float | None = None) -> Fingerprint:
        """Checksums a span's keys and values."""
        return finish(_versions.fingerprint(self._calls, span, as_of, timeout))

    def history(self, key: Bytes, *, as_of: Time | None = None, timeout: float | None = None) -> Generator[Version, None, None]:
        """Yields a key's kept versions, deletions included, newest first."""
        with contextlib.closing(finish_each(_versions.history_pages(self._calls, key, as_of, timeout))) as pages:
            for page in pages:
                yield from page

    def wait(self, key: Bytes, after: Time, *, unproven: bool = False, timeout: float | None = None) -> Version | None:
        """Returns a key's first version after a time as soon as there is one, or None if there is none within the timeout."""
        return finish(_versions.wait(self._calls, key, after, unproven, timeout))

    def cursor(self, span: Span, *, as_of: Time | None = None, timeout: float | None = None) -> ResumePoint:
        """Returns where a span's changes go on after its `resolved` time. Scan as of that time afterwards, and not before."""
        return finish(self._calls.cursor(span, as_of, self._calls.deadline(timeout)))

    def changes(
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
    ) -> Generator[Version | ResumePoint, None, None]:
        """Yields every version after a cursor or a time, each key's oldest first. part=(3, 16) is for the third of 16 consumers.

        A time from before a stop of all nodes needs unproven, since only a cursor shows whether writes were lost there.
        """
        feed = _feed.changes(self._calls, span, cursor, since, unproven, until, follow, part, timeout)
        with contextlib.closing(finish_each(feed)) as batches:
            for batch in batches:
                yield from batch

    def put(self, key: Bytes, value: Bytes, *, timeout: float | None = None) -> int:
        """Returns the commit's timestamp."""
        return self.update(lambda tx: tx.put(key, value), timeout=timeout).timestamp

    def delete(self, key: Bytes, *, timeout: float | None = None) -> int:
        """Returns the commit's timestamp."""
        return self.update(lambda tx: tx.delete(key), timeout=timeout).timestamp

    def txn(
        self,
        writes: Iterable[Put | Delete | Add] = (),
        *,
        conditions: Iterable[Equals | Absent] = (),
        gets: Iterable[Bytes] = (),
        id: str | None = None,
        timeout: float | None = None,
    ) -> Result:
        """Applies the writes if every condition holds. A repeat under the same id returns the first outcome."""
        return finish(self._calls.txn(writes, conditions, gets, id, timeout))

    def update(self, function: Callable[[Transaction], T], *, timeout: float | None = None) -> Committed[T]:
        """Runs a serializable transaction. The function runs again after a conflict or a lost node, so it should have no other effects."""
        return self._transact(function, False, timeout)

    def view(self, function: Callable[[Transaction], T], *, timeout: float | None = None) -> Committed[T]:
        """Is `update` for a function that only reads."""
        return self._transact(function, True, timeout)

    def now(self, *, timeout: float | None = None) -> int:
        """Returns a timestamp at or above every acknowledged commit. Reads as of it fail with CONFLICT once all nodes have stopped."""
        return finish(self._calls.snapshot(timeout))

    def txn_status(self, id: str, *, timeout: float | None = None) -> Outcome:
        """Says what became of a transaction. For one of `update`, `put` or `delete` the answer is final."""
        return finish(self._calls.status(id, self._calls.deadline(timeout)))

    def _transact(self, function: Callable[[Transaction], T], read_only: bool, timeout: float | None) -> Committed[T]:
        async def run_once(run: Run) -> T:
            try:
                return function(Transaction(run))
            except StopIteration as stop:
                raise _Stopped(stop) from None

        try:
            return finish(transact(self._calls, run_once, read_only, timeout))
        except _Stopped as stopped:
            raise stopped.args[0] from None


class _Stopped(Exception):
    """Carries a function's StopIteration through coroutines, which would make a RuntimeError of it."""
