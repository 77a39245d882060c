"""What calls take and return."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Generic, Literal, NamedTuple, TypeAlias, TypeVar

from waybill._api import kv_pb2
from waybill._errors import invalid

T = TypeVar("T")

Bytes: TypeAlias = str | bytes | bytearray | memoryview
"""A key or a value. A string stands for its UTF-8."""

Time: TypeAlias = int | datetime
"""A timestamp, which is nanoseconds since 1970, or a datetime with a time zone."""


class Row(NamedTuple):
    """A key and its value. The timestamp is that of the commit that wrote it, or zero for a transaction's own write."""

    key: bytes
    value: bytes
    timestamp: int


@dataclass(frozen=True)
class Span:
    """The keys from `start` up to, but not including, `end`. An empty end is unbounded, so `Span()` is all keys."""

    start: Bytes = b""
    end: Bytes = b""

    @staticmethod
    def prefix(prefix: Bytes) -> "Span":
        start = to_bytes(prefix)
        stem = start.rstrip(b"\xff")
        return Span(start, stem and stem[:-1] + bytes([stem[-1] + 1]))


@dataclass(frozen=True)
class Equals:
    """The condition that a key holds a value."""

    key: Bytes
    value: Bytes


@dataclass(frozen=True)
class Absent:
    """The condition that a key holds nothing."""

    key: Bytes


@dataclass(frozen=True)
class Put:
    key: Bytes
    value: Bytes


@dataclass(frozen=True)
class Delete:
    key: Bytes


@dataclass(frozen=True)
class Add:
    """Adds to a counter, which is a value in decimal digits. An absent key counts as zero."""

    key: Bytes
    delta: int


@dataclass(frozen=True)
class Result:
    """What a one-shot transaction did: its gets as they were just before, and the new value of each Add."""

    id: str
    timestamp: int
    gets: list[Row | None]
    counters: list[int]


@dataclass(frozen=True)
class Committed(Generic[T]):
    """What a transaction's function returned, and when the transaction took effect."""

    value: T
    timestamp: int


@dataclass(frozen=True)
class Outcome:
    """What became of a transaction. Only committed and aborted are final. Outcomes up to `known_since` have expired or were lost."""

    state: Literal["committed", "aborted", "not_committed", "unknown"]
    timestamp: int
    known_since: int


class Version(NamedTuple):
    """A committed version. A deletion has no value. `import_id` is the job that wrote it, or zero, and the author may be empty."""

    key: bytes
    value: bytes | None
    timestamp: int
    import_id: int
    author: str


class Fingerprint(NamedTuple):
    """A checksum of keys and values alone, so equal data has equal fingerprints in any cluster or backup."""

    rows: int
    fingerprint: str


class ResumePoint(NamedTuple):
    """Where a feed can go on. Unless `resolved` is zero, every version up to that time has been given."""

    cursor: str
    resolved: int


def to_bytes(data: Bytes) -> bytes:
    if isinstance(data, bytes | bytearray | memoryview):
        return bytes(data)
    if not isinstance(data, str):
        raise invalid(f"a key or value must be str or bytes, not {type(data).__name__}")
    try:
        return data.encode()
    except UnicodeEncodeError:
        raise invalid("a key or value holds half of a surrogate pair") from None


def to_timestamp(time: Time | None) -> int:
    """Refuses zero, which a node would take for the present."""
    if time is None:
        return 0
    if isinstance(time, datetime) and time.utcoffset() is not None:
        time = (time - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1) * 1000
    if type(time) is not int or not 0 < time < 1 << 63:
        raise invalid(f"a time must be a timestamp or a datetime with a time zone, after 1970, and not {time!r}")
    return time


def to_span(span: Span) -> kv_pb2.KeySpan:
    if not isinstance(span, Span):
        raise invalid("name the keys with a Span, such as Span.prefix('shipment/')")
    return kv_pb2.KeySpan(**{"from": to_bytes(span.start), "to": to_bytes(span.end)})


def start_of(span: kv_pb2.KeySpan) -> bytes:
    start: bytes = getattr(span, "from")
    return start


def to_scan(span: Span, limit: int | None, reverse: bool) -> kv_pb2.ScanRequest:
    if limit is not None and (type(limit) is not int or not 0 < limit < 1 << 31):
        raise invalid("a limit must be a whole number from 1 up")
    return kv_pb2.ScanRequest(span=to_span(span), limit=limit, reverse=reverse)


def to_condition(condition: Equals | Absent) -> kv_pb2.TxnRequest.Condition:
    match condition:
        case Equals(key, value):
            return kv_pb2.TxnRequest.Condition(key=to_bytes(key), value=to_bytes(value))
        case Absent(key):
            return kv_pb2.TxnRequest.Condition(key=to_bytes(key), absent=True)
    raise invalid("a condition is an Equals or an Absent")


def to_write(write: Put | Delete | Add) -> kv_pb2.TxnRequest.Write:
    match write:
        case Put(key, value):
            return kv_pb2.TxnRequest.Write(key=to_bytes(key), value=to_bytes(value))
        case Delete(key):
            return kv_pb2.TxnRequest.Write(kind="DELETE", key=to_bytes(key))
        case Add(key, delta) if type(delta) is int and -(1 << 63) <= delta < 1 << 63:
            return kv_pb2.TxnRequest.Write(kind="ADD", key=to_bytes(key), delta=delta)
    raise invalid("a write is a Put, a Delete, or an Add of a 64-bit integer")


def row_of(row: kv_pb2.KeyValue) -> Row | None:
    return None if row.absent else Row(row.key, row.value, row.timestamp)


def version_of(key: bytes, version: kv_pb2.Version) -> Version:
    return Version(key, None if version.deleted else version.value, version.timestamp, getattr(version, "import"), version.author)
