"""The checks of a transaction's adds. The node cannot make them all, since it gets a key's writes joined."""

import re

from waybill._api import kv_pb2
from waybill._errors import invalid

_Write = kv_pb2.TxnRequest.Write
_COUNTER = re.compile(rb"([-+]?)0*([0-9]{1,19})")


class Sums:
    """What one run has written to each key: a value, or the sum of its adds."""

    def __init__(self) -> None:
        self._written: dict[bytes, bytes | int] = {}

    def note(self, write: kv_pb2.TxnRequest.Write) -> None:
        """Refuses an add that cannot follow the key's earlier writes."""
        if write.kind == _Write.ADD:
            self._written[write.key] = _in_64_bits(_number(self._written.get(write.key, 0)) + write.delta)
        else:
            self._written[write.key] = 0 if write.kind == _Write.DELETE else write.value


def _number(written: bytes | int) -> int:
    if isinstance(written, int):
        return written
    digits = _COUNTER.fullmatch(written)
    if not digits:
        raise invalid("the key to add to holds no counter, which is a value in decimal digits")
    return _in_64_bits(int(digits[1] + digits[2]))


def _in_64_bits(number: int) -> int:
    if not -(1 << 63) <= number < 1 << 63:
        raise invalid("a counter and a delta have 64 bits")
    return number
