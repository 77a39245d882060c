"""Random columns of Arrow's types, with the edges of each type among their values."""

import random
import struct
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import pyarrow as pa

PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
# The seconds of 0001-01-02 and of 9999-12-30. Python's own times end beyond them.
FIRST_SECOND, LAST_SECOND = -62135510400, 253402128000


@dataclass
class Kind:
    type: pa.DataType
    draw: Callable[[], Any]


def numbers(rng: random.Random, low: int, high: int) -> Callable[[], int]:
    """Draws in one of the patterns that encodings treat differently."""
    edges = [n for n in (low, low + 1, -1, 0, 1, high // 2, high // 2 + 1, high - 1, high) if low <= n <= high]
    last = rng.choice(edges)

    def rising() -> int:
        nonlocal last
        last = low + (last - low + rng.randrange(4)) % (high - low + 1)
        return last

    patterns: list[Callable[[], int]] = [
        rising,
        lambda: rng.randint(low, high),
        lambda: rng.choice(edges),
        lambda: rng.choice(edges) if rng.random() < 0.01 else rising(),
        lambda: rng.randint(low, high) >> rng.randrange(high.bit_length()),
        lambda: last,
    ]
    return rng.choice(patterns)


def floats(rng: random.Random, code: str) -> Callable[[], float]:
    size = struct.calcsize(code)
    edges = [0.0, -0.0, 1.5, float("inf"), float("-inf"), float("nan")]
    return lambda: rng.choice(edges) if rng.random() < 0.2 else struct.unpack(code, rng.randbytes(size))[0]


def texts(rng: random.Random) -> Callable[[], str]:
    start, longest = rng.choice(["", "shipment/"]), rng.choice([1, 4, 200])
    return lambda: start + "".join(rng.choices('ab"\\\n\0ü€😀', k=rng.randint(0, longest)))


def scalar(rng: random.Random) -> Kind:
    bits, unit = rng.choice([8, 16, 32, 32, 64, 64]), rng.choice(list(PER_SECOND))
    per_second = PER_SECOND[unit]
    precision = rng.choice([1, 9, 10, 18, 19, 38])
    scale = rng.randint(0, precision)
    digits = numbers(rng, 1 - 10**precision, 10**precision - 1)
    length = rng.choice([1, 3, 16])
    moments = numbers(rng, max(FIRST_SECOND * per_second, -(2**63) + 10**15), min(LAST_SECOND * per_second, 2**63 - 2))
    signed = Kind(getattr(pa, f"int{bits}")(), numbers(rng, -(2 ** (bits - 1)), 2 ** (bits - 1) - 1))
    unsigned = Kind(getattr(pa, f"uint{bits}")(), numbers(rng, 0, 2**bits - 1))
    return rng.choice(
        [
            *[signed, unsigned] * 3,
            Kind(pa.bool_(), lambda: rng.random() < 0.3),
            Kind(pa.float32(), floats(rng, "f")),
            Kind(pa.float64(), floats(rng, "d")),
            Kind(pa.string(), texts(rng)),
            Kind(pa.string(), texts(rng)),
            Kind(pa.binary(), lambda: rng.randbytes(rng.randrange(5))),
            Kind(pa.binary(length), lambda: rng.randbytes(length)),
            Kind(pa.decimal128(precision, scale), lambda: Decimal(f"{digits()}e-{scale}")),
            Kind(pa.date32(), numbers(rng, FIRST_SECOND // 86400, LAST_SECOND // 86400)),
            Kind((pa.time32 if per_second < 10**6 else pa.time64)(unit), numbers(rng, 0, 86400 * per_second - 1)),
            Kind(pa.timestamp(unit, rng.choice([None, "UTC", "Asia/Tokyo"])), moments),
            Kind(pa.duration(unit), numbers(rng, -9 * 10**9 * per_second, 9 * 10**9 * per_second)),
        ]
    )


def with_nulls(rng: random.Random, kind: Kind) -> Kind:
    share = rng.choice([0, 0, 0, 0.05, 0.5, 1])
    return Kind(kind.type, lambda: None if rng.random() < share else kind.draw())


def nested(rng: random.Random, depth: int, accepts: Callable[[pa.DataType], bool]) -> Kind:
    shape = rng.randrange(8) if depth > 0 else -1
    if shape not in (0, 1, 2):
        kind = scalar(rng)
        return with_nulls(rng, kind) if accepts(kind.type) else nested(rng, 0, accepts)
    a, b = nested(rng, depth - 1, accepts), nested(rng, depth - 1, accepts)
    kind = [
        Kind(pa.list_(a.type), lambda: [a.draw() for _ in range(rng.randrange(4))]),
        Kind(pa.struct({"a": a.type, "b": b.type}), lambda: {"a": a.draw(), "b": b.draw()}),
        Kind(pa.map_(pa.string(), a.type), lambda: [(key, a.draw()) for key in "xyz"[: rng.randrange(4)]]),
    ][shape]
    return with_nulls(rng, kind) if accepts(kind.type) else a


def table(rng: random.Random, accepts: Callable[[pa.DataType], bool] = lambda _: True, depth: int = 3) -> pa.Table:
    """Has the column id, which counts the rows."""
    rows = rng.choice([1, 2, 33, 129, 257, 700, 2049, 2500])
    columns = {"id": pa.array(range(rows), pa.int64())}
    for i in range(rng.randint(3, 8)):
        kind = nested(rng, depth, accepts)
        columns[f"c{i}"] = pa.array([kind.draw() for _ in range(rows)], kind.type)
    return pa.table(columns)
