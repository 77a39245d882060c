"""One connection to one node, and its batched stream."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import cast

import grpc

from waybill._api import batch_pb2, kv_pb2
from waybill._errors import Code, WaybillError, from_grpc, from_node, invalid, no_answer
from waybill._tls import Tunnel
from waybill._waiting import Waiter

# A larger message may have to wait for room at the node.
_BATCH_BYTES, _BATCH_CALLS = 16_000, 1024
# A node ends the whole stream at a call that is far past a transaction's limits.
_CALL_BYTES, _CALL_ROWS = 48 << 20, 1 << 20
_OPTIONS = [("grpc.max_receive_message_length", 128 << 20), ("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0)]


class Stream:
    """Calls that are made while a message is being sent share the next."""

    def __init__(self, address: str, cluster: str | None, certs_dir: Path | None) -> None:
        self.address, self.node, self.cluster = address, 0, ""
        self._metadata = (("waybill-cluster", cluster),) if cluster else ()
        self._tunnel = None if certs_dir is None else Tunnel(address, certs_dir, self.close)
        self._channel = grpc.insecure_channel(self._tunnel.target if self._tunnel else address, _OPTIONS)
        self._lock = threading.Condition(threading.Lock())
        self._unsent: deque[batch_pb2.Call] = deque()
        self._pending: dict[int, Future[batch_pb2.Answer]] = {}
        self._last_id = 0
        self._heard = time.monotonic()
        self.failure: WaybillError | None = None

    def serve(self, greeted: Callable[[], None]) -> None:
        """Delivers answers until the stream ends."""
        try:
            method: grpc.StreamStreamMultiCallable[batch_pb2.Calls, batch_pb2.Answers] = self._channel.stream_stream(
                "/waybill.v1.Batch/Stream", batch_pb2.Calls.SerializeToString, batch_pb2.Answers.FromString
            )
            for message in method(self._messages(), metadata=self._metadata):
                self._heard = time.monotonic()
                if not self.node:
                    self.cluster, self.node = message.cluster, message.node
                    greeted()
                for answer in message.answers:
                    if future := self._pending.pop(answer.id, None):
                        future.set_result(answer)
        except grpc.RpcError as failure:
            self.close(from_grpc(failure, self.address))
        except ValueError:
            pass  # The channel was closed first.
        finally:
            self.close(no_answer(f"{self.address} ended the stream"))
            while self._pending:
                try:
                    self._pending.popitem()[1].set_result(batch_pb2.Answer())
                except KeyError:
                    break  # The last caller has just given up.

    def _messages(self) -> Iterator[batch_pb2.Calls]:
        while True:
            calls: list[batch_pb2.Call] = []
            size = 0
            with self._lock:
                self._lock.wait_for(lambda: self._unsent or self.failure)
                if self.failure:
                    return
                while self._unsent and len(calls) < _BATCH_CALLS:
                    size += self._unsent[0].ByteSize() + 4
                    if calls and size > _BATCH_BYTES:
                        break
                    calls.append(self._unsent.popleft())
            yield batch_pb2.Calls(calls=calls)

    def close(self, failure: WaybillError) -> None:
        with self._lock:
            if self.failure:
                return
            self.failure = failure
            self._lock.notify()
        self._channel.close()
        if self._tunnel:
            self._tunnel.close()

    def send(self, call: batch_pb2.Call, future: Future[batch_pb2.Answer] | None = None) -> bool:
        """Gives the call its id, and queues it unless the stream has ended."""
        with self._lock:
            if self.failure:
                return False
            call.id = self._last_id = self._last_id + 1
            if future:
                self._pending[call.id] = future
            self._unsent.append(call)
            self._lock.notify()
        return True

    async def call(self, waiter: Waiter, call: batch_pb2.Call, patience: float) -> batch_pb2.Answer:
        """Makes a call once. The stream keeps it, so it must not change afterwards."""
        if (size := call.ByteSize()) > _CALL_ROWS and (size > _CALL_BYTES or _rows(call) > _CALL_ROWS):
            raise invalid(f"the call is over the limit of 16 MiB, or of {_CALL_ROWS} rows; split it, or use an import")
        future: Future[batch_pb2.Answer] = Future()
        call.id = 0
        if patience <= 0:
            raise WaybillError(Code.UNAVAILABLE, "the call's time is up")
        if not self.send(call, future):
            raise WaybillError(Code.UNAVAILABLE, f"the connection to {self.address} has ended")
        try:
            await waiter.wait(future, patience)
        finally:
            self._pending.pop(call.id, None)
        if not future.done():
            # A node speaks twice a second, so this one is gone, and no other call should wait for it.
            if time.monotonic() - self._heard > max(patience / 2, 1):
                self.close(no_answer(f"{self.address} has gone silent"))
            raise no_answer(f"no answer from {self.address} in time")
        answer = future.result()
        if not answer.id:
            raise no_answer(f"the connection has ended: {self.failure and self.failure.message}")
        if answer.HasField("error"):
            raise from_node(answer.error)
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
