"""The calls that are no transaction's steps, with their retries."""

import math
import os
import random
import time
import uuid
from collections.abc import AsyncGenerator, Iterable, Sequence
from pathlib import Path
from typing import Any, cast

from waybill import _data as data
from waybill import _fork
from waybill._api import batch_pb2, kv_pb2
from waybill._errors import Code, WaybillError, invalid, leaves_doubt, note_doubt, passes, unknown_outcome
from waybill._hedger import Hedger
from waybill._nodes import Nodes
from waybill._stamps import Stamps
from waybill._stream import Stream
from waybill._waiting import Deadline, Waiter

# Every other copy of a request under the same ID gets these answers too, so they end any doubt.
_OUTCOMES = (Code.CONFLICT, Code.CONDITION_FAILED, Code.ID_REUSED, Code.ABORTED)
# Starts each ID that a node has made, which means the same under any certificate.
_GENERATED = "wbtx"


def to_milliseconds(seconds: float) -> int:
    return math.ceil(min(max(seconds, 0.001), 4e6) * 1000)


def _checked(timeout: float, above: float = 0) -> float:
    """A call's own may be what is left of the program's time, and so be up already."""
    if isinstance(timeout, bool) or not isinstance(timeout, int | float) or not timeout > above:
        raise invalid(f"a timeout is a number of seconds above zero, and not {timeout!r}")
    return timeout


def _checked_id(txn_id: str) -> str:
    if not (isinstance(txn_id, str) and data.to_bytes(txn_id)):
        raise invalid("a transaction ID is a string, and cannot be empty; leave it out for a random one")
    return txn_id


def to_keys(keys: Iterable[data.Bytes]) -> list[bytes]:
    if isinstance(keys, str | bytes):
        raise invalid("give a list of keys, not one key")
    return [data.to_bytes(key) for key in keys]


def go_on(request: kv_pb2.ScanRequest, answer: batch_pb2.Answer) -> bool:
    """Moves a scan past a page, and reports whether there is more."""
    request.span.CopyFrom(answer.rest)
    if request.limit:
        request.limit -= len(answer.rows)
    return answer.HasField("rest")


class Calls:
    def __init__(
        self,
        waiter: Waiter,
        endpoints: str | Sequence[str] | None,
        certs_dir: str | os.PathLike[str] | None,
        cluster: str | None,
        timeout: float,
        node_timeout: float,
    ) -> None:
        if endpoints is None:
            endpoints = os.environ.get("WAYBILL_ENDPOINTS", "127.0.0.1:7400")
        addresses = list(dict.fromkeys(e.strip() for e in (endpoints.split(",") if isinstance(endpoints, str) else endpoints)))
        if not addresses or not all(a.rpartition(":")[2].isdigit() and "/" not in a for a in addresses):
            raise invalid("name the listen address of at least one node, as HOST:PORT")
        if _checked(node_timeout) == math.inf:
            raise invalid("a node's timeout must be finite")
        if cluster is not None and not (isinstance(cluster, str) and cluster):
            raise invalid("a cluster's ID is a string, and cannot be empty; leave it out for the one that the endpoints agree on")
        self.waiter, self._timeout, self.node_timeout = waiter, _checked(timeout), node_timeout
        self.nodes = Nodes(addresses, cluster, None if certs_dir is None else Path(certs_dir), node_timeout)
        self.stamps = Stamps()
        self._hedger = Hedger(self.nodes.other)

    def deadline(self, timeout: float | None) -> Deadline:
        return Deadline(self.waiter, self._timeout if timeout is None else _checked(timeout, -math.inf), self.node_timeout)

    async def send(self, stream: Stream, call: batch_pb2.Call, deadline: Deadline) -> batch_pb2.Answer:
        self.nodes.check_open()
        call.hint = self.nodes.several
        hedged = call.hint and (call.HasField("get") or (call.HasField("scan") and not (call.scan.of_present and call.scan.as_of)))
        answer = await stream.call(call, deadline, self._hedger if hedged else None)
        if answer.HasField("hint"):
            self.nodes.hints.learn(answer.hint)
        return answer

    @_fork.cut_only_once
    async def ask(self, deadline: Deadline, key: bytes | None = None, *, own_id: bool = False, **request: Any) -> batch_pb2.Answer:
        """Makes a call that changes nothing, as often as it takes."""
        stream, stamped = None, any(getattr(message, "stamp", "") for message in request.values())
        while True:
            try:
                stream = self.nodes.pick(key, stream, self.nodes.id_space(own=True) if own_id else "", stamped=stamped)
                return await self.send(stream, batch_pb2.Call(timeout_ms=to_milliseconds(deadline.left()), **request), deadline)
            except WaybillError as error:
                if not passes(error) or not await deadline.back_off():
                    raise

    def moment(self, as_of: data.Time | None) -> dict[str, Any]:
        """Returns the fields by which a read names its time."""
        timestamp = data.to_timestamp(as_of)
        return {"as_of": timestamp, "stamp": self.stamps.of(timestamp)}

    async def get(self, key: data.Bytes, as_of: data.Time | None, timeout: float | None) -> data.Row | None:
        request = kv_pb2.GetRequest(key=data.to_bytes(key), **self.moment(as_of))
        return data.row_of((await self.ask(self.deadline(timeout), request.key, get=request)).rows[0])

    async def get_many(self, keys: Iterable[data.Bytes], as_of: data.Time | None, timeout: float | None) -> list[data.Row | None]:
        request = kv_pb2.GetRequest(keys=to_keys(keys), **self.moment(as_of))
        if not request.keys:
            return []
        return [data.row_of(row) for row in (await self.ask(self.deadline(timeout), request.keys[0], get=request)).rows]

    async def pages(
        self, span: data.Span, as_of: data.Time | None, limit: int | None, reverse: bool, timeout: float | None
    ) -> AsyncGenerator[list[data.Row], None]:
        """No node keeps anything between two pages, so each may come from any."""
        request = data.to_scan(span, limit, reverse)
        request.MergeFrom(kv_pb2.ScanRequest(**self.moment(as_of)))
        request.of_present = not request.as_of
        more = True
        while more:
            answer = await self.ask(self.deadline(timeout), data.start_of(request.span), scan=request)
            request.as_of, request.stamp, more = answer.timestamp, request.stamp or answer.stamp, go_on(request, answer)
            yield [data.Row(row.key, row.value, row.timestamp) for row in answer.rows]

    async def count(self, span: data.Span, as_of: data.Time | None, timeout: float | None) -> int:
        request = kv_pb2.CountRequest(span=data.to_span(span), **self.moment(as_of))
        return (await self.ask(self.deadline(timeout), count=request)).count

    async def cursor(self, span: data.Span, as_of: data.Time | None, deadline: Deadline) -> data.ResumePoint:
        request = batch_pb2.CursorRequest(span=data.to_span(span), **self.moment(as_of))
        answer = await self.ask(deadline, cursor=request)
        return data.ResumePoint(answer.cursor, answer.timestamp)

    async def now(self, deadline: Deadline) -> int:
        return (await self.ask(deadline, now=kv_pb2.NowRequest())).timestamp

    async def snapshot(self, timeout: float | None) -> int:
        """Is `now` for the program, whose reads as of that time must all be of one history."""
        answer = await self.ask(self.deadline(timeout), now=kv_pb2.NowRequest())
        self.stamps.keep(answer.timestamp, answer.stamp)
        return answer.timestamp

    async def status(self, txn_id: str, deadline: Deadline) -> data.Outcome:
        own_id = not _checked_id(txn_id).startswith(_GENERATED)
        status = (await self.ask(deadline, own_id=own_id, status=kv_pb2.TxnStatusRequest(id=txn_id))).status
        return data.Outcome(cast(Any, kv_pb2.TxnStatusResponse.State.Name(status.state).lower()), status.timestamp, status.known_since)

    @_fork.cut_only_once
    async def txn(
        self,
        writes: Iterable[data.Put | data.Delete | data.Add],
        conditions: Iterable[data.Equals | data.Absent],
        gets: Iterable[data.Bytes],
        txn_id: str | None,
        timeout: float | None,
    ) -> data.Result:
        """Sends the same request until it is answered. Its ID makes the cluster apply it once."""
        request = kv_pb2.TxnRequest(
            id=str(uuid.uuid4()) if txn_id is None else _checked_id(txn_id),
            writes=map(data.to_write, writes),
            conditions=map(data.to_condition, conditions),
            gets=to_keys(gets),
        )
        deadline = self.deadline(timeout)
        try:
            return await self._commit(request, txn_id is not None, deadline)
        except BaseException as error:
            if not isinstance(error, WaybillError):
                note_doubt(request.id, error)
            raise

    async def _commit(self, request: kv_pb2.TxnRequest, own_id: bool, deadline: Deadline) -> data.Result:
        began, stream, doubt, id_space = time.time_ns(), None, False, ""
        while True:
            try:
                id_space = id_space if doubt else self.nodes.id_space(own=own_id)
                stream = self.nodes.pick(None, stream, id_space)
                done = (await self.send(stream, batch_pb2.Call(timeout_ms=to_milliseconds(deadline.left()), txn=request), deadline)).txn
                return data.Result(
                    done.id, done.timestamp, [data.row_of(row) for row in done.gets], [int(row.value) for row in done.counters]
                )
            except WaybillError as error:
                if error.code in _OUTCOMES:
                    raise
                if leaves_doubt(error) and not doubt:
                    # It may have been waiting its turn, and would otherwise go to the back of the queue.
                    doubt, request.lock_owner.id, request.lock_owner.since = True, random.getrandbits(64) | 1, began
                if not passes(error) or not await deadline.back_off():
                    if doubt:
                        raise unknown_outcome(request.id, error) from error
                    raise
