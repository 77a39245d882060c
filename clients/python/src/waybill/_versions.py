"""The calls that audit and await versions."""

from collections.abc import AsyncGenerator

from waybill import _data as data
from waybill._api import kv_pb2
from waybill._calls import Calls

# A node ends a wait so many seconds before its call's time is up.
_MARGIN = 1


async def history_pages(
    calls: Calls, key: data.Bytes, as_of: data.Time | None, timeout: float | None
) -> AsyncGenerator[list[data.Version], None]:
    request = kv_pb2.HistoryRequest(key=data.to_bytes(key), **calls.moment(as_of))
    while True:
        page = (await calls.ask(calls.deadline(timeout), request.key, history=request)).history
        request.as_of, request.stamp, request.after = page.read_timestamp, page.stamp, page.next
        yield [data.version_of(request.key, version) for version in page.versions]
        if not request.after:
            return


async def wait(calls: Calls, key: data.Bytes, after: data.Time, unproven: bool, timeout: float | None) -> data.Version | None:
    request = kv_pb2.WaitRequest(key=data.to_bytes(key), after=data.to_timestamp(after), unproven=unproven)
    request.stamp = "" if unproven else calls.stamps.of(request.after)
    deadline = calls.deadline(calls.deadline(timeout).left() + _MARGIN)
    while True:
        answer = (await calls.ask(deadline, request.key, wait=request)).wait
        if answer.HasField("version"):
            return data.version_of(request.key, answer.version)
        if deadline.left() <= _MARGIN:  # A node holds one call for a minute at most.
            return None


async def fingerprint(calls: Calls, span: data.Span, as_of: data.Time | None, timeout: float | None) -> data.Fingerprint:
    request = kv_pb2.CountRequest(span=data.to_span(span), **calls.moment(as_of))
    answer = (await calls.ask(calls.deadline(timeout), fingerprint=request)).fingerprint
    return data.Fingerprint(answer.rows, answer.fingerprint)
