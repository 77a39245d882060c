"""Interactive transactions. The node keeps their snapshots and locks, and says when to run again."""

import asyncio
import contextlib
import inspect
import sys
import threading
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Future
from typing import TypeVar

from waybill import _data as data
from waybill import _fork
from waybill._api import batch_pb2, kv_pb2
from waybill._calls import Calls, go_on, to_milliseconds
from waybill._counters import Sums
from waybill._errors import Code, WaybillError, invalid, leaves_doubt, note_doubt, passes, unknown_outcome
from waybill._lookup import Where, take_page, to_lookup
from waybill._stream import Stream
from waybill._waiting import Deadline, from_handler

T = TypeVar("T")

_ENDED = "the transaction has ended: use it only inside its function"


class _Session:
    """A transaction as one node has it, over all its runs there."""

    def __init__(self, calls: Calls, deadline: Deadline, read_only: bool, failed: Stream | None) -> None:
        self.calls, self.deadline, self.read_only, self.stream = calls, deadline, read_only, failed
        self._first: batch_pb2.Call | None = None
        self.over = False

    async def step(self, step: batch_pb2.Step, key: bytes | None) -> batch_pb2.Answer:
        call = batch_pb2.Call(step=step)
        if self.over:
            raise invalid(_ENDED)
        if self._first and self.stream:
            call.step.transaction = self._first.id
        else:
            self.stream, self._first = self.calls.nodes.pick(key, self.stream), call
            call.step.read_only, call.timeout_ms = self.read_only, to_milliseconds(self.deadline.left())
        return await self.calls.send(self.stream, call, self.deadline)

    def abandon(self) -> None:
        if not self.over and self.stream and self._first and self._first.id:
            self.stream.send(batch_pb2.Call(step=batch_pb2.Step(transaction=self._first.id, abandon=True)))
        self.over = True


class _Again(WaybillError):
    """The node has forgotten the run, and keeps the transaction open for the next."""


class Run:
    """One run of a transaction's function. Any thread may write, but its reads must be made one at a time."""

    def __init__(self, session: _Session) -> None:
        self._session = session
        self._txn_id = ""
        self._lock = threading.RLock()  # for all below
        self._unsent: dict[bytes, list[kv_pb2.TxnRequest.Write]] = {}
        self._sums = Sums()
        self._first_written: bytes | None = None
        self._under_way, self._ended = 0, False
        # Whatever the function makes of a failure, the run cannot commit after it. Only a failure that is noted here can
        # lead to another run, and a commit notes one only on proof that it has not applied.
        self.failure: WaybillError | None = None

    @contextlib.contextmanager
    def call(self) -> Iterator[None]:
        """Goes around all of each call that the function makes, from the checks of its arguments on."""
        with self._lock:
            if self._ended:
                raise invalid(_ENDED)
            self._under_way += 1
        try:
            self._check()
            yield
        except WaybillError as error:
            self._fail(error)
            raise
        except BaseException as error:
            # A task may have been cancelled because of the run's failure. Anything else is the program's own, and must come out.
            if isinstance(error, Exception) or not self.failure:
                self.failure = invalid(f"the transaction cannot commit, since one of its calls was ended by {error!r}")
            raise
        finally:
            with self._lock:
                self._under_way -= 1

    def _check(self) -> None:
        if self.failure:
            raise self.failure

    def _fail(self, error: WaybillError) -> WaybillError:
        with self._lock:
            self.failure = self.failure or error
        return error

    def end(self) -> bool:
        """Refuses further calls, and reports whether none is under way."""
        with self._lock:
            self._ended = True
            return not self._under_way

    def write(self, write: data.Put | data.Delete | data.Add) -> None:
        with self.call():
            if self._session.read_only:
                raise invalid("the transaction is read-only; use update to write")
            message = data.to_write(write)
            if not message.key:
                raise invalid("a key cannot be empty")
            with self._lock:
                self._sums.note(message)
                self._first_written = self._first_written or message.key
                of_key = self._unsent.setdefault(message.key, [])
                if not isinstance(write, data.Add):
                    of_key.clear()
                elif of_key and of_key[-1].kind == message.kind and -(1 << 63) <= of_key[-1].delta + message.delta < 1 << 63:
                    message.delta += of_key.pop().delta
                of_key.append(message)

    async def _step(self, step: batch_pb2.Step, key: bytes | None) -> batch_pb2.Answer:
        self._check()
        if not step.name:
            with self._lock:
                step.writes.extend(write for writes in self._unsent.values() for write in writes)
                self._unsent.clear()
        answer = await self._session.step(step, key)
        if answer.again:
            raise _Again(Code.CONFLICT, "what the transaction read has changed, so it will run again")
        self._txn_id = answer.txn_id or self._txn_id
        return answer

    async def _read(self, step: batch_pb2.Step, key: bytes | None) -> batch_pb2.Answer:
        with self.call():  # A failure must be noted before the next read has its turn.
            return await self._step(step, key)

    async def get_many(self, keys: list[bytes], for_update: bool) -> list[data.Row | None]:
        step = batch_pb2.Step(keys=keys, for_update=for_update)
        return [data.row_of(row) for row in (await self._read(step, keys[0])).rows] if keys else []

    async def scan(self, span: data.Span, limit: int | None, reverse: bool) -> list[data.Row]:
        request, more = data.to_scan(span, limit, reverse), True
        rows: list[data.Row] = []
        while more:
            answer = await self._read(batch_pb2.Step(scan=request), data.start_of(request.span))
            rows += (data.Row(row.key, row.value, row.timestamp) for row in answer.rows)
            more = go_on(request, answer)
        return rows

    async def lookup(self, where: Where, limit: int | None, reverse: bool) -> list[data.Row]:
        request = to_lookup(where, limit, reverse)
        rows: list[data.Row] = []
        while True:
            rows += take_page(request, await self._read(batch_pb2.Step(lookup=request), None))
            if not request.after:
                return rows

    async def commit(self, value: T) -> data.Committed[T]:
        if not self.end():
            raise invalid("the transaction's function returned while one of its calls was under way; wait for its threads and tasks")
        if _has_yet_to_run(value):
            raise invalid(f"the transaction's function returned a {type(value).__name__} that has yet to run; only AsyncClient awaits it")
        self._check()
        session, sent = self._session, False
        try:
            if self._first_written and not self._txn_id:
                await self._step(batch_pb2.Step(name=self._first_written), self._first_written)
            sent = self._first_written is not None
            timestamp = (await self._step(batch_pb2.Step(commit=True), None)).timestamp
        except BaseException as error:
            if not isinstance(error, WaybillError) or (sent and error is not session.deadline.failure and not isinstance(error, _Again)):
                if sent:
                    note_doubt(self._txn_id, error)
                raise
            if not (sent and leaves_doubt(error)):
                self._fail(error)
                raise
            session.abandon()
            timestamp = await self._settle(error)
        session.over = True
        return data.Committed(value, timestamp or await session.calls.now(session.deadline))

    async def _settle(self, lost: WaybillError) -> int:
        """Asking aborts the run unless it has committed, so the answer is final."""
        try:
            outcome = await self._session.calls.status(self._txn_id, self._session.deadline)
        except WaybillError as error:
            raise unknown_outcome(self._txn_id, error) from error
        except BaseException as error:
            note_doubt(self._txn_id, error)
            raise
        if outcome.state == "committed":
            return outcome.timestamp
        if outcome.state != "aborted":
            raise unknown_outcome(self._txn_id, lost)
        raise self._fail(WaybillError(Code.UNAVAILABLE, f"the transaction did not commit: {lost.message}"))


def _has_yet_to_run(value: object) -> bool:
    lazy = inspect.iscoroutine(value) or inspect.isgenerator(value) or inspect.isasyncgen(value)
    return lazy or (isinstance(value, Future | asyncio.Future) and not value.done())


@_fork.cut_only_once
async def transact(calls: Calls, function: Callable[[Run], Awaitable[T]], read_only: bool, timeout: float | None) -> data.Committed[T]:
    deadline, handled = calls.deadline(timeout), sys.exception()
    session = _Session(calls, deadline, read_only, None)
    try:
        while True:
            run = Run(session)
            try:
                return await run.commit(await function(run))
            except Exception as error:
                failure = None if from_handler(error, handled, run.failure) else run.failure
                if isinstance(failure, _Again):
                    continue
                if not failure or not (passes(failure) or failure.code is Code.ABORTED):
                    raise
            finally:
                run.end()
            session.abandon()
            if not await deadline.back_off():
                raise WaybillError(Code.UNAVAILABLE if leaves_doubt(failure) else failure.code, failure.message)
            session = _Session(calls, deadline, read_only, session.stream)
    finally:
        session.abandon()
