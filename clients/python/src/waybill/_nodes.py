"""Which node gets a call."""

import bisect
import random
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from waybill._api import batch_pb2
from waybill._data import start_of
from waybill._errors import Code, WaybillError, invalid, no_answer
from waybill._stream import Stream
from waybill._tls import read_certs

# How long silent nodes have to disagree, once half of the endpoints have named one cluster.
_DISSENT = 0.1
_MAX_HINTS = 100_000
_ADVICE = "correct the list, or name the cluster that you mean with the option `cluster`"


class Hints:
    """The spans whose holders are known. A wrong one costs only time."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._starts: list[bytes] = []
        self._ends_and_nodes: list[tuple[bytes, int]] = []

    def learn(self, hint: batch_pb2.Hint) -> None:
        start, end = start_of(hint.span), hint.span.to
        with self._lock:
            first, last = bisect.bisect_left(self._starts, start), bisect.bisect_left(self._starts, end) if end else len(self._starts)
            if len(self._starts) >= _MAX_HINTS:
                first, last = 0, len(self._starts)
            self._starts[first:last], self._ends_and_nodes[first:last] = [start], [(end, hint.node)]

    def node_of(self, key: bytes) -> int:
        with self._lock:
            after = bisect.bisect_right(self._starts, key)
            end, node = self._ends_and_nodes[after - 1] if after else (b"", 0)
        return node if not end or key < end else 0


class Nodes:
    """Keeps a stream to each endpoint, on a thread of its own."""

    def __init__(self, endpoints: Sequence[str], cluster: str | None, certs_dir: Path | None, node_timeout: float) -> None:
        if certs_dir is not None:
            read_certs(certs_dir)
        self.hints, self.several = Hints(), len(endpoints) > 1
        self._cluster, self._certs_dir, self._node_timeout = cluster and cluster.lower(), certs_dir, node_timeout
        self._endpoints = list(endpoints)
        self._streams: dict[str, Stream] = {}
        self._failures: dict[str, WaybillError] = {}
        self._by_node: dict[int, Stream] = {}
        self._choosing = threading.Lock()
        self._half_since: float | None = None
        self._closed = threading.Event()
        self._next = random.randrange(len(endpoints))
        for address in self._endpoints:
            threading.Thread(target=self._keep, args=(address,), name=f"waybill {address}", daemon=True).start()

    def close(self) -> None:
        self._closed.set()
        for stream in list(self._streams.values()):
            stream.close(no_answer("the client was closed"))

    def _keep(self, address: str) -> None:
        pause = 0.0
        while not self._closed.wait(pause * (0.5 + random.random())):
            try:
                pause = 0.05 if self._connect(address) else min(2 * pause + 0.05, 0.6)
            except WaybillError as failure:  # The certificates are being replaced.
                self._failures[address], pause = failure, 0.6

    def _connect(self, address: str) -> bool:
        """Serves one stream to its end, and reports whether a node had answered."""
        stream = self._streams[address] = Stream(address, self._cluster, self._certs_dir)
        unanswered = threading.Timer(0 if self._closed.is_set() else self._node_timeout, stream.close, [no_answer(f"{address} is silent")])
        unanswered.daemon = True
        unanswered.start()

        def greeted() -> None:
            self._failures.pop(address, None)
            if not self._closed.is_set():
                unanswered.cancel()

        stream.serve(greeted)
        unanswered.cancel()
        self._failures[address] = stream.failure or no_answer(f"{address} ended the stream")
        return stream.node != 0

    def pick(self, key: bytes | None, failed: Stream | None) -> Stream:
        """Returns the stream to the key's holder, if that is known, and avoids one that has just failed."""
        if key is not None and failed is None and self.several:
            held = self._by_node.get(self.hints.node_of(key))
            if held and not held.failure:
                return held
        if self._closed.is_set():
            raise invalid("the client is closed")
        greeted = [s for address in self._endpoints if (s := self._streams.get(address)) and s.node and not s.failure]
        cluster = self._cluster or self._choose(greeted)
        usable = [s for s in greeted if s.cluster == cluster]
        if not usable:
            raise self._unreachable(greeted)
        self._by_node = {s.node: s for s in usable}
        if failed is None and key is not None and (held := self._by_node.get(self.hints.node_of(key))):
            return held
        # Calls that fail together move on by one node, not by one each.
        if usable[self._next % len(usable)] is failed:
            self._next += 1
        if failed and (others := [s for s in usable if s is not failed]):
            return random.choice(others)
        return usable[self._next % len(usable)]

    def _choose(self, greeted: list[Stream]) -> str:
        """All that answer must agree, and be half of the list, since the one stray address may be the only one that answers."""
        if not greeted:
            raise self._unreachable(greeted)
        first = greeted[0]
        if other := next((s for s in greeted if s.cluster != first.cluster), None):
            clusters = f"{first.address} to {first.cluster} and {other.address} to {other.cluster}"
            raise WaybillError(Code.REFUSED, f"the listed nodes belong to different clusters, {clusters}: {_ADVICE}")
        with self._choosing:
            if 2 * len(greeted) >= len(self._endpoints):
                self._half_since = self._half_since or time.monotonic()
                if len(greeted) == len(self._endpoints) or time.monotonic() - self._half_since > _DISSENT:
                    self._cluster = self._cluster or first.cluster
                    return self._cluster
        raise WaybillError(
            Code.UNAVAILABLE, f"most of the listed nodes do not answer, and may be another cluster: start them, or {_ADVICE}"
        )

    def _unreachable(self, strays: list[Stream]) -> WaybillError:
        failures = list(self._failures.values())
        failures += [WaybillError(Code.REFUSED, f"{s.address} belongs to cluster {s.cluster}, not {self._cluster}") for s in strays]
        final = len(failures) >= len(self._endpoints) and all(
            f.code in (Code.REFUSED, Code.PERMISSION_DENIED, Code.INVALID) for f in failures
        )
        reasons = "; ".join(f.message for f in failures[:3]) or "none has answered yet"
        return WaybillError(failures[0].code if final else Code.UNAVAILABLE, f"no node can be used: {reasons}")
