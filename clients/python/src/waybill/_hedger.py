"""A read that is late also goes to another node, and takes the first answer."""

import time
from collections.abc import Callable
from typing import TYPE_CHECKING

from waybill._api import batch_pb2
from waybill._waiting import Deadline, Slot

if TYPE_CHECKING:
    from waybill._stream import Stream

# A read is late after three times the median, but not before its node has had time to hedge it itself.
_SOONEST, _FACTOR = 0.005, 3
# A hedge costs a token, and one that comes first earns more than that. So hedges stop where they do not help.
_TOKENS, _REFUND, _PER_SECOND = 32, 1.5, 4


class _Copy:
    """Takes the answer to a hedge. Only the first copy's errors count."""

    def __init__(self, slot: Slot[batch_pb2.Answer]) -> None:
        self._slot = slot
        self.answer: batch_pb2.Answer | None = None

    def fill(self, value: batch_pb2.Answer) -> None:
        if value.id and not value.HasField("error"):
            self.answer = value
            self._slot.fill(value)


class Hedger:
    """Threads share its numbers without a lock, since a lost update costs nothing."""

    def __init__(self, other: Callable[["Stream"], "Stream | None"]) -> None:
        self._other = other
        self._median, self._moved = _SOONEST / _FACTOR, 0.0
        self._tokens, self._filled = float(_TOKENS), time.monotonic()

    async def wait(
        self, stream: "Stream", call: batch_pb2.Call, slot: Slot[batch_pb2.Answer], deadline: Deadline
    ) -> batch_pb2.Answer | None:
        """Returns the first answer to a read that has been sent, unless its time is up before."""
        began, pause = time.monotonic(), max(_SOONEST, _FACTOR * self._median)
        while (answer := await slot.take(min(pause, deadline.left()))) is None and deadline.left():
            # A node that has already been outrun is the slow one for sure.
            if (other := self._other(stream)) and ((stream.outrun and not other.outrun) or self._spend()):
                answer = await self._race(stream, other, call, slot, deadline)
                break
            pause *= 2
        self._note(began)
        return answer

    async def _race(
        self, stream: "Stream", other: "Stream", call: batch_pb2.Call, slot: Slot[batch_pb2.Answer], deadline: Deadline
    ) -> batch_pb2.Answer | None:
        hedge, copy = batch_pb2.Call(), _Copy(slot)
        hedge.CopyFrom(call)
        hedge.id, hedge.hedge = 0, True
        try:
            other.send(hedge, (copy, deadline.patience()))
            answer = await slot.take(deadline.left())
        finally:
            other.forget(hedge.id)
        if answer is not None and answer is copy.answer:
            self._tokens = min(self._tokens + _REFUND, _TOKENS)
            stream.note_outrun(call.id)
        return answer

    def _spend(self) -> bool:
        now = time.monotonic()
        self._tokens, self._filled = min(self._tokens + (now - self._filled) * _PER_SECOND, _TOKENS), now
        if enough := self._tokens >= 1:
            self._tokens -= 1
        return enough

    def _note(self, began: float) -> None:
        """One answer counts in each round trip, and by a fixed step, so a freeze moves the median only once."""
        if began >= self._moved:
            self._moved = time.monotonic()
            self._median = max(self._median * (17 / 16 if self._moved - began > self._median else 15 / 16), _SOONEST / _FACTOR)
