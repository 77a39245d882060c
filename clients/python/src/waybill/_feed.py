"""A feed that goes on at another node, with no gap and no repeat."""

import contextlib
import hashlib
import math
import queue
import threading
from collections.abc import AsyncGenerator, Callable, Iterator

import grpc

from waybill import _data as data
from waybill._api import kv_pb2
from waybill._calls import Calls
from waybill._errors import Code, WaybillError, from_grpc, invalid, no_answer, passes
from waybill._stream import Stream
from waybill._waiting import Deadline, Slot, Waiter

# A response, a failure, or False at the end.
_Next = kv_pb2.ChangesResponse | WaybillError | bool


class _Tally:
    """Some versions, in their order."""

    def __init__(self) -> None:
        self.count, self.newest, self.hash = 0, 0, hashlib.sha256()

    def add(self, version: kv_pb2.Version) -> None:
        self.count, self.newest = self.count + 1, max(self.newest, version.timestamp)
        self.hash.update(b"%d %d %b" % (version.timestamp, len(version.key), version.key))


class _Position:
    """A cursor, and what has been given since. After a failure that is read again, and must come the same."""

    def __init__(self, request: kv_pb2.ChangesRequest) -> None:
        self._request, self._resolving = request, 0
        self._given = self._read = _Tally()

    def resume(self) -> kv_pb2.ChangesRequest:
        request = kv_pb2.ChangesRequest()
        request.CopyFrom(self._request)
        self._read = _Tally() if self._given.count else self._given
        if self._given.count and request.follow:
            # A period comes in key order, so a later end could add versions among those that were given.
            request.follow, request.resolving = False, self._resolving or self._given.newest
        return request

    def take(self, response: kv_pb2.ChangesResponse) -> list[data.Version | data.ResumePoint]:
        """Returns what is new."""
        news: list[data.Version | data.ResumePoint] = []
        self._resolving = response.resolving or self._resolving
        for version in response.versions:
            self._read.add(version)
            if self._read is self._given:
                news.append(data.version_of(version.key, version))
            elif self._read.count == self._given.count:
                self._check(self._read.hash.digest() == self._given.hash.digest())
                self._read = self._given
        if response.resolved:
            self._check(self._read is self._given)
            self._resolving = 0
        if self._read is self._given and response.cursor:
            self._move_past(response)
            news.append(data.ResumePoint(response.cursor, response.resolved))
        return news

    def _move_past(self, response: kv_pb2.ChangesResponse) -> None:
        request = self._request
        request.cursor, request.since, request.stamp, request.unproven = response.cursor, 0, "", False
        self._given = self._read = _Tally()

    @staticmethod
    def _check(same: bool) -> None:
        if not same:
            raise WaybillError(Code.NOT_COVERED, "the cluster has lost changes that it gave; build the consumer again from a scan")


def _read(responses: Iterator[kv_pb2.ChangesResponse], address: str, wanted: queue.SimpleQueue[Slot[_Next] | None]) -> None:
    """Runs on a daemon thread. An executor would refuse work once the main thread has returned."""
    while slot := wanted.get():
        try:
            slot.fill(next(responses, False))
        except grpc.RpcError as failure:
            slot.fill(from_grpc(failure, address))


def _patience(deadline: Deadline) -> float:
    """How long each response may take. A node that is at work sends something each second."""
    return min(max(deadline.patience(), 2), deadline.left())


async def _responses(
    stream: Stream, request: kv_pb2.ChangesRequest, waiter: Waiter, patience: Callable[[], float]
) -> AsyncGenerator[kv_pb2.ChangesResponse, None]:
    responses, wanted = stream.changes(request), queue.SimpleQueue[Slot[_Next] | None]()
    try:
        threading.Thread(target=_read, args=(responses, stream.address, wanted), name="waybill feed", daemon=True).start()
        while True:
            wanted.put(slot := Slot[_Next](waiter))
            got = await slot.take(patience())
            if got is None:
                stream.let_down()
                raise no_answer(f"no changes from {stream.address} in time")
            if isinstance(got, WaybillError):
                raise got
            if isinstance(got, bool):
                return
            yield got
    finally:
        responses.cancel()
        wanted.put(None)


async def changes(
    calls: Calls,
    span: data.Span,
    cursor: str | None,
    since: data.Time | None,
    unproven: bool,
    until: data.Time | None,
    follow: bool,
    part: tuple[int, int] | None,
    timeout: float | None,
) -> AsyncGenerator[list[data.Version | data.ResumePoint], None]:
    if cursor == "":
        raise invalid("a cursor cannot be empty")
    if unproven and since is None:
        raise invalid("unproven goes only with since")
    request = kv_pb2.ChangesRequest(span=data.to_span(span), cursor=cursor, follow=follow, unproven=unproven)
    request.since, request.until, (request.part, request.parts) = data.to_timestamp(since), data.to_timestamp(until), part or (0, 0)
    request.stamp = "" if unproven else calls.stamps.of(request.since)
    deadline, stream = calls.deadline(timeout), None
    # The present would be another time when the request is sent again.
    if not follow and until is None:
        request.until = await calls.now(deadline)
    if follow and since is None and cursor is None:
        request.cursor = (await calls.cursor(span, None, deadline)).cursor
    position = _Position(request)

    def present_patience() -> float:
        return patience

    while True:
        patience = _patience(deadline)
        try:
            resumed = position.resume()
            stream = calls.nodes.pick(None, stream, stamped=bool(resumed.stamp))
            async with contextlib.aclosing(_responses(stream, resumed, calls.waiter, present_patience)) as responses:
                async for response in responses:
                    if news := position.take(response):
                        yield news
                        # Once it has begun, a follower waits out any outage.
                        deadline = calls.deadline(math.inf if follow else timeout)
                        patience = _patience(deadline)
            if not follow:
                return
        except WaybillError as error:
            if not passes(error) or not await deadline.back_off():
                raise
