"""One connection to one node, and its batched stream."""

import math
import queue
import threading
import time
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol, cast

import grpc

from waybill import _tracing
from waybill._api import batch_pb2, kv_pb2
from waybill._errors import Code, WaybillError, from_grpc, from_node, invalid, no_answer
from waybill._hedger import Hedger
from waybill._tls import Tunnel
from waybill._waiting import Deadline, Slot

# A larger message may have to wait for room at the node.
_BATCH_BYTES, _BATCH_CALLS = 16_000, 1024
# A node ends the whole stream at a call that is far past a transaction's limits.
_CALL_BYTES, _CALL_ROWS = 48 << 20, 1 << 20
_OPTIONS = [("grpc.max_receive_message_length", 128 << 20), ("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]
# A node speaks twice a second, so after this long it has missed two beats.
_QUIET = 1.0
# While another node speaks, a silent one keeps its calls for only this share of the node timeout.
_SHARE_IF_ALONE = 0.2
# How long a node that has failed a call comes after those that have not.
_GRUDGE = 10.0


class Taker(Protocol):
    def fill(self, value: batch_pb2.Answer) -> None:
        """Takes a call's answer, which has no id if the stream has ended."""


class History:
    """The latest that a client has seen. Each recovery gives more stores up, and those may still serve an earlier one."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._most_given_up: dict[str, int] = {}
        self._streams: weakref.WeakSet[Stream] = weakref.WeakSet()

    def see(self, stream: "Stream") -> None:
        """Closes the streams that are behind another of their cluster. The given one may be among them."""
        with self._lock:
            self._most_given_up[stream.cluster] = max(self._most_given_up.get(stream.cluster, 0), stream.given_up)
            self._streams.add(stream)
            behind = [each for each in self._streams if each.given_up < self._most_given_up[each.cluster]]
        for each in behind:
            each.close(no_answer(f"{each.address} has missed a recovery that this client has seen"))


class Stream:
    """Calls that are made while a message is being sent share the next. It is also the one place where its node is judged."""

    def __init__(self, address: str, cluster: str | None, certs_dir: Path | None, history: History) -> None:
        self._history, self.given_up, self.checks_stamps = history, 0, False
        self.address, self.node, self.cluster, self.id_space = address, 0, "", ""
        self.beat = batch_pb2.Beat()
        self.failure: WaybillError | None = None
        self._lock = threading.RLock()
        self._unsent: queue.SimpleQueue[batch_pb2.Call | None] = queue.SimpleQueue()
        # Each with how long its call lets the node be silent.
        self._pending: dict[int, tuple[Taker, float]] = {}
        self._last_id = self._outrun_call = 0
        self._quiet, self._let_down = 0.0, -math.inf
        self._tunnel = None if certs_dir is None else Tunnel(address, certs_dir, self.close)
        self._channel = grpc.insecure_channel(self._tunnel.target if self._tunnel else address, _OPTIONS)
        metadata = (("waybill-pieces", "1"), ("waybill-beats", "1"), *([("waybill-cluster", cluster)] if cluster else []))
        self._reader = threading.Thread(target=self._serve, args=(metadata,), name=f"waybill {address}", daemon=True)
        self._reader.start()

    @property
    def fit(self) -> bool:
        return self._quiet < _QUIET and not self.beat.cut_off and not self.failure

    @property
    def speaks(self) -> bool:
        """Says that the node has missed no beat. One that fell silent together with an unfit one has."""
        return self._quiet < _QUIET / 2

    @property
    def trusted(self) -> bool:
        return self.fit and not self.outrun and time.monotonic() - self._let_down > _GRUDGE

    @property
    def outrun(self) -> bool:
        """Says that the node has yet to answer a read that another has."""
        return self._outrun_call in self._pending

    def note_outrun(self, call_id: int) -> None:
        self._outrun_call = call_id

    def forget(self, call_id: int) -> None:
        """Stops waiting for an answer, unless that is to show when the node is back."""
        if call_id != self._outrun_call:
            self._pending.pop(call_id, None)

    @property
    def idle(self) -> bool:
        beat = self.beat
        return not self._pending and beat.last_call == self._last_id and not beat.transactions

    def let_down(self) -> None:
        """Notes that a call has found no service here."""
        self._let_down = time.monotonic()

    def judge(self, passed: float, node_timeout: float, another_is_fit: bool, another_speaks: bool) -> None:
        """Time is counted and not read off a clock, so that a program which was itself paused does not blame its nodes."""
        self._quiet += passed
        pending = self._pending.copy().values()
        allowed = node_timeout * _SHARE_IF_ALONE if another_speaks and pending else node_timeout
        if self._quiet > max(allowed, _QUIET) and all(self._quiet > allowed + patience - node_timeout for _, patience in pending):
            self.close(no_answer(f"{self.address} is silent"))
        elif self.beat.cut_off and another_is_fit and self._pending:
            self.close(no_answer(f"{self.address} is cut off from its cluster"))

    def _serve(self, metadata: tuple[tuple[str, str], ...]) -> None:
        """Delivers answers until the stream ends."""
        try:
            method: grpc.StreamStreamMultiCallable[batch_pb2.Calls, batch_pb2.Answers] = self._channel.stream_stream(
                "/waybill.v1.Batch/Stream", batch_pb2.Calls.SerializeToString, batch_pb2.Answers.FromString
            )
            pieces: list[bytes] = []
            for message in method(self._messages(), metadata=metadata):
                self._hear(message)
                if message.piece:
                    pieces.append(message.piece)
                if message.last_piece:
                    self._hear(batch_pb2.Answers.FromString(b"".join(pieces)))
                    pieces.clear()
        except grpc.RpcError as failure:
            self.close(from_grpc(failure, self.address))
        except ValueError:
            pass  # The channel was closed first.
        finally:
            self.close(no_answer(f"{self.address} ended the stream"))

    def _hear(self, message: batch_pb2.Answers) -> None:
        beat, deaf = message.beat, False
        if message.HasField("beat"):
            deaf = self.beat.last_call == beat.last_call < self._last_id and not beat.receiving
            self.beat = beat
        if not deaf:
            self._quiet = 0
        if not self.node:
            self.cluster, self.id_space, self.given_up = message.cluster, message.id_space, message.given_up
            self.checks_stamps = message.stamps
            self._history.see(self)
            self.node = 0 if self.failure else message.node
        for answer in message.answers:
            if waiting := self._pending.pop(answer.id, None):
                waiting[0].fill(answer)

    def _messages(self) -> Iterator[batch_pb2.Calls]:
        calls: list[batch_pb2.Call] = []
        size = 0
        while (call := self._unsent.get()) is not None and not self.failure:
            more = call.ByteSize() + 4
            if calls and (size + more > _BATCH_BYTES or len(calls) == _BATCH_CALLS):
                yield batch_pb2.Calls(calls=calls)
                calls, size = [], 0
            calls.append(call)
            size += more
            if self._unsent.empty():
                yield batch_pb2.Calls(calls=calls)
                calls, size = [], 0

    def close(self, failure: WaybillError) -> None:
        with self._lock:
            if self.failure:
                return
            self.failure = failure
        self._unsent.put(None)
        for call_id in self._pending.copy():
            if waiting := self._pending.pop(call_id, None):
                waiting[0].fill(batch_pb2.Answer())
        self._channel.close()
        if self._tunnel:
            self._tunnel.close()

    def join(self) -> None:
        """Waits until a closed stream has left gRPC."""
        self._reader.join()

    def send(self, call: batch_pb2.Call, waiting: tuple[Taker, float] | None = None) -> bool:
        """Gives the call its id, and queues it unless the stream has ended."""
        with self._lock:
            if self.failure:
                return False
            call.id = self._last_id = self._last_id + 1
            if waiting:
                self._pending[call.id] = waiting
            self._unsent.put(call)
        return True

    async def call(self, call: batch_pb2.Call, deadline: Deadline, hedger: Hedger | None = None) -> batch_pb2.Answer:
        """Makes a call once, and waits for as long as the stream lasts. That keeps the call, so it must not change afterwards."""
        if trace := _tracing.recording():
            answer = await _tracing.in_span(trace, call, self._exchange, deadline, hedger)
        else:
            answer = await self._exchange(call, deadline, hedger)
        if isinstance(answer, WaybillError):
            deadline.failure = answer
            raise answer
        return answer

    async def _exchange(self, call: batch_pb2.Call, deadline: Deadline, hedger: Hedger | None) -> batch_pb2.Answer | WaybillError:
        if (size := call.ByteSize()) > _CALL_ROWS and (size > _CALL_BYTES or _rows(call) > _CALL_ROWS):
            return invalid(f"the call is over the limit of 16 MiB, or of {_CALL_ROWS} rows; split it, or use an import")
        if not deadline.left():
            return WaybillError(Code.UNAVAILABLE, "the call's time is up")
        slot: Slot[batch_pb2.Answer] = Slot(deadline.waiter)
        try:
            if not self.send(call, (slot, deadline.patience())):
                return WaybillError(Code.UNAVAILABLE, f"the connection to {self.address} has ended")
            answer = await (hedger.wait(self, call, slot, deadline) if hedger else slot.take(deadline.left()))
        finally:
            self.forget(call.id)
        if answer is None:
            self.let_down()
            return no_answer(f"no answer from {self.address} in time" + (": it is cut off from its cluster" if self.beat.cut_off else ""))
        if not answer.id:
            return no_answer(f"the connection has ended: {self.failure and self.failure.message}")
        if answer.HasField("error"):
            error = from_node(answer.error)
            if error.code in (Code.UNAVAILABLE, Code.OUTCOME_UNKNOWN):
                self.let_down()
            return error
        return answer

    def changes(self, request: kv_pb2.ChangesRequest) -> "grpc._CallIterator[kv_pb2.ChangesResponse]":
        try:
            method = self._channel.unary_stream(
                "/waybill.v1.KV/Feed", kv_pb2.ChangesRequest.SerializeToString, kv_pb2.ChangesResponse.FromString
            )
            return cast("grpc._CallIterator[kv_pb2.ChangesResponse]", method(request, metadata=(("waybill-cluster", self.cluster),)))
        except ValueError:
            raise no_answer(f"the connection to {self.address} has ended") from None


def _rows(call: batch_pb2.Call) -> int:
    txn, step = call.txn, call.step
    return len(txn.writes) + len(txn.conditions) + len(txn.gets) + len(step.writes) + len(step.keys) + len(call.get.keys)
