"""Lookups in indexes."""

import json
from collections.abc import AsyncGenerator, Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import TypeAlias

from waybill import _data as data
from waybill._api import batch_pb2, kv_pb2
from waybill._calls import Calls
from waybill._errors import Code, WaybillError, invalid

Field: TypeAlias = str | int | float | Decimal | bool
"""False sorts before true, those before numbers, and those before strings. A number from 2^53 on must be no float."""


@dataclass(frozen=True)
class Where:
    """The rows whose first fields in an index equal some values, and whose next field lies between two."""

    index: str
    equals: Sequence[Field] = ()
    at_least: Field | None = None
    below: Field | None = None


def _to_json(value: Field) -> str:
    if not isinstance(value, Field):
        raise invalid(f"an index has only strings, numbers and booleans, so it cannot look up a {type(value).__name__}")
    if isinstance(value, float) and abs(value) >= 2**53:
        raise invalid(f"the float {value} stands for several whole numbers, so look up an int or a Decimal")
    return str(value) if isinstance(value, Decimal) else data.to_bytes(json.dumps(value, ensure_ascii=False)).decode()


def to_lookup(where: Where, limit: int | None, reverse: bool) -> kv_pb2.LookupRequest:
    if not (isinstance(where, Where) and isinstance(where.index, str) and isinstance(where.equals, list | tuple)):
        raise invalid('a lookup takes an index and a list of values, as in Where("by-depot", ["Oslo"])')
    at_least, below = ("" if bound is None else _to_json(bound) for bound in (where.at_least, where.below))
    limit = data.to_scan(data.Span(), limit, reverse).limit
    return kv_pb2.LookupRequest(
        index=where.index, equals=map(_to_json, where.equals), at_least=at_least, below=below, limit=limit, reverse=reverse
    )


def take_page(request: kv_pb2.LookupRequest, answer: batch_pb2.Answer) -> list[data.Row]:
    """Returns a page's rows, and moves the request past them. Its `after` is empty at the end."""
    if not answer.HasField("lookup"):
        raise WaybillError(Code.REFUSED, "the node's release has no indexes")
    page = answer.lookup
    request.after = "" if request.limit and request.limit == len(page.rows) else page.next
    request.limit -= min(request.limit, len(page.rows))
    return [data.Row(row.key, row.value, row.timestamp) for row in page.rows]


async def lookup_pages(
    calls: Calls, where: Where, as_of: data.Time | None, limit: int | None, reverse: bool, timeout: float | None
) -> AsyncGenerator[list[data.Row], None]:
    request = to_lookup(where, limit, reverse)
    request.as_of = data.to_timestamp(as_of)
    request.stamp = calls.stamps.of(request.as_of)
    while True:
        answer = await calls.ask(calls.deadline(timeout), lookup=request)
        request.as_of, request.stamp = answer.lookup.read_timestamp, answer.lookup.stamp
        yield take_page(request, answer)
        if not request.after:
            return
