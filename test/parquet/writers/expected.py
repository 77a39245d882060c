"""The JSON that the manual promises for Arrow's values. It shares no code with the importer."""

import base64
import datetime
import json
import math
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa
from tables import PER_SECOND

EPOCH = datetime.datetime(1970, 1, 1)


def real(value: float, kind: pa.DataType) -> str:
    if not math.isfinite(value):
        return f'"{json.dumps(value)}"'
    return repr(value) if pa.types.is_float64(kind) else str(np.float32(value))


def moment(nanoseconds: int, zoned: bool) -> str:
    seconds, rest = divmod(nanoseconds, 10**9)
    return f'"{(EPOCH + datetime.timedelta(seconds=seconds)).isoformat()}.{rest:09d}{"Z" * zoned}"'


def members(pairs: list[tuple[str, Any]]) -> str:
    return "{" + ",".join(f"{json.dumps(name)}:{text(value)}" for name, value in pairs) + "}"


def text(value: pa.Scalar) -> str:
    kind, types = value.type, pa.types
    if not value.is_valid:
        return "null"
    if types.is_dictionary(kind):
        return text(value.value)
    if types.is_map(kind):
        return members([(entry[0].as_py(), entry[1]) for entry in value.values])
    if types.is_struct(kind):
        return members(list(value.items()))
    if types.is_nested(kind):
        return "[" + ",".join(text(element) for element in value.values) + "]"
    if types.is_date32(kind):
        return f'"{value.as_py().isoformat()}"'
    if types.is_temporal(kind):
        nanoseconds = value.value * (10**9 // PER_SECOND[kind.unit])
        if types.is_duration(kind):
            return f"{nanoseconds}e-9"
        if types.is_time(kind):
            return '"' + moment(nanoseconds, False).partition("T")[2]
        return moment(nanoseconds, kind.tz is not None)
    plain = value.as_py()
    if isinstance(plain, float):
        return real(plain, kind)
    if isinstance(plain, bytes):
        return f'"{base64.b64encode(plain).decode()}"'
    return str(plain) if isinstance(plain, Decimal) else json.dumps(plain)


def rows(table: pa.Table) -> list[str]:
    return [members(list(zip(table.column_names, values))) for values in zip(*table.columns)]
