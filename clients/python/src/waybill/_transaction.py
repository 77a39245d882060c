"""Interactive transactions. The node keeps their snapshots and locks, and says when to run again."""

from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from waybill import _data as data
from waybill._api import batch_pb2, kv_pb2
from waybill._calls import Calls, go_on, to_keys, to_milliseconds
from waybill._errors import Code, WaybillError, invalid, leaves_doubt, no_answer, passes, unknown_outcome
from waybill._stream import Stream
from waybill._waiting import Deadline

T = TypeVar("T")


class _Session:
    """A transaction as one node has it, over all its runs there."""

    def __init__(self, calls: Calls, deadline: Deadline, read_only: bool, failed: Stream | None) -> None:
        self.calls, self.deadline, self.read_only, self.stream = calls, deadline, read_only, failed
        self.first: batch_pb2.Call | None = None

    async def step(self, step: batch_pb2.Step, key: bytes | None) -> batch_pb2.Answer:
        call = batch_pb2.Call(step=step)
        if self.first and self.stream:
            call.step.transaction = self.first.id
        else:
            self.stream, self.first = self.calls.nodes.pick(key, self.stream), call
            call.step.read_only, call.timeout_ms = self.read_only, to_milliseconds(self.deadline.left())
        return await self.calls.send(self.stream, call, self.deadline.patience())

    def abandon(self) -> None:
        if self.stream and self.first and self.first.id:
            self.stream.send(batch_pb2.Call(step=batch_pb2.Step(transaction=self.first.id, abandon=True)))
        self.first = None


class Run:
    """One run of a transaction's function. Its reads must be made one at a time."""

    def __init__(self, session: _Session) -> None:
        self._session = session
        self._unsent: list[kv_pb2.TxnRequest.Write] = []
        self._first_written: bytes | None = None
        self._txn_id = ""
        self.ended = False
        # Whatever the function makes of a failure, the run cannot commit after it.
        self.failure: WaybillError | None = None
        self.again = False

    def _check(self) -> None:
        if self.ended:
            raise invalid("the transaction has ended: use it only inside its function")
        if self.failure:
            raise self.failure

    def write(self, write: data.Put | data.Delete | data.Add) -> None:
        self._check()
        try:
            if self._session.read_only:
                raise invalid("the transaction is read-only; use update to write")
            self._unsent.append(data.to_write(write))
            if not self._unsent[-1].key:
                raise invalid("a key cannot be empty")
        except WaybillError as error:
            self.failure = error
            raise
        self._first_written = self._first_written or self._unsent[-1].key

    async def _step(self, step: batch_pb2.Step, key: bytes | None) -> batch_pb2.Answer:
        if not step.name:
            step.writes.extend(self._unsent)
            self._unsent.clear()
        try:
            answer = await self._session.step(step, key)
        except BaseException as error:
            self.failure = error if isinstance(error, WaybillError) else no_answer("a read of the transaction was cancelled")
            raise
        if answer.again:
            self.again, self.failure = True, WaybillError(Code.CONFLICT, "what the transaction read has changed, so it will run again")
            raise self.failure
        self._txn_id = answer.txn_id or self._txn_id
        return answer

    async def get_many(self, keys: Iterable[data.Bytes], for_update: bool) -> list[data.Row | None]:
        self._check()
        step = batch_pb2.Step(keys=to_keys(keys), for_update=for_update)
        return [data.row_of(row) for row in (await self._step(step, step.keys[0])).rows] if step.keys else []

    async def scan(self, span: data.Span, limit: int | None, reverse: bool) -> list[data.Row]:
        request, more = data.to_scan(span, limit, reverse), True
        rows: list[data.Row] = []
        while more:
            self._check()
            answer = await self._step(batch_pb2.Step(scan=request), data.start_of(request.span))
            rows += (data.Row(row.key, row.value, row.timestamp) for row in answer.rows)
            more = go_on(request, answer)
        return rows

    async def commit(self) -> int:
        self._check()
        self.ended, session = True, self._session
        if self._first_written and not self._txn_id:
            await self._step(batch_pb2.Step(name=self._first_written), self._first_written)
        try:
            timestamp = (await self._step(batch_pb2.Step(commit=True), None)).timestamp
        except WaybillError as error:
            if not self._first_written or not leaves_doubt(error):
                raise
            session.abandon()
            return await self._settle(error)
        session.first = None
        return timestamp or await session.calls.now(session.deadline)

    async def _settle(self, lost: WaybillError) -> int:
        """Asking aborts the run unless it has committed, so the answer is final."""
        self.failure = None  # Nothing runs again while the outcome is unknown.
        try:
            outcome = await self._session.calls.status(self._txn_id, self._session.deadline)
        except WaybillError as error:
            raise unknown_outcome(self._txn_id, error) from error
        if outcome.state == "committed":
            return outcome.timestamp
        self.failure = WaybillError(Code.UNAVAILABLE, f"the transaction did not commit: {lost.message}")
        raise self.failure


async def transact(calls: Calls, function: Callable[[Run], Awaitable[T]], read_only: bool, timeout: float | None) -> data.Committed[T]:
    deadline = calls.deadline(timeout)
    session = _Session(calls, deadline, read_only, None)
    try:
        while True:
            run = Run(session)
            try:
                return data.Committed(await function(run), await run.commit())
            except Exception:
                if run.again:
                    continue
                if not run.failure or not (passes(run.failure) or run.failure.code is Code.ABORTED):
                    raise
            finally:
                run.ended = True
            session.abandon()
            if not await deadline.back_off():
                raise WaybillError(Code.UNAVAILABLE if leaves_doubt(run.failure) else run.failure.code, run.failure.message)
            session = _Session(calls, deadline, read_only, session.stream)
    finally:
        session.abandon()
