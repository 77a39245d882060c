"""Which node gets a call."""

import bisect
import random
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from waybill import _fork
from waybill._api import batch_pb2
from waybill._data import start_of
from waybill._endpoint import Endpoint
from waybill._errors import Code, WaybillError, invalid, no_answer
from waybill._stream import History, Stream
from waybill._tls import read_certs

# How long silent nodes have to disagree, once half of the endpoints have named one cluster.
_DISSENT = 0.1
_TICK = 0.1
_MAX_HINTS = 100_000
_ADVICE = "correct the list, or name the cluster that you mean with the option `cluster`"
_OTHER_IDS = (
    "the certificate has gained or lost its prefixes, or changed its name, so own transaction IDs would name other transactions; "
    "make a new client"
)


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
    """Keeps a stream to each endpoint, and has a thread that tends them."""

    def __init__(self, endpoints: Sequence[str], cluster: str | None, certs_dir: Path | None, node_timeout: float) -> None:
        if certs_dir is not None:
            read_certs(certs_dir)
        self.hints, self.several = Hints(), len(endpoints) > 1
        self._cluster, self._node_timeout = cluster and cluster.lower(), node_timeout
        self._endpoints = [Endpoint(address, certs_dir) for address in endpoints]
        self._by_node: dict[int, Stream] = {}
        self._usual: Stream | None = None
        self._id_space = ""
        self._history = History()
        self._choosing = threading.Lock()
        self._half_since: float | None = None
        self._closed = ""
        _fork.register(self)

    def connect(self) -> None:
        self._stop = threading.Event()
        self._keeper = threading.Thread(target=self._keep, name="waybill", daemon=True)
        self._keeper.start()

    def hang_up(self) -> None:
        self._stop.set()
        self._keeper.join()

    def disown(self) -> None:
        self._closed = "the client was made before a fork; make a new one"

    def close(self) -> None:
        self._closed = "the client is closed"
        _fork.unregister(self)

    def check_open(self) -> None:
        _fork.notice()
        if self._closed:
            raise invalid(self._closed)

    def _keep(self) -> None:
        while True:
            for endpoint in self._endpoints:
                endpoint.tend(self._cluster, self._history)
            streams = [stream for endpoint in self._endpoints for stream in endpoint.streams]
            if self._stop.wait(_TICK):
                break
            fit = [s for s in streams if s.fit and s.cluster == self._cluster]
            one_speaks = any(s.speaks for s in fit)
            for stream in streams:
                stream.judge(_TICK, self._node_timeout, bool(fit), one_speaks)
        for stream in streams:
            stream.close(no_answer(self._closed or "the program has forked"))
            stream.join()

    def pick(self, key: bytes | None, failed: Stream | None, id_space: str = "", *, stamped: bool = False) -> Stream:
        """Returns the stream to the key's holder, unless another is in better standing. It avoids one that has just failed."""
        self.check_open()
        holder = self.hints.node_of(key) if key is not None and failed is None and self.several else 0
        if (held := self._by_node.get(holder)) and held.trusted and not held.beat.retired and (held.checks_stamps or not stamped):
            return held
        usable = [s for s in self._usable() if not id_space or s.id_space == id_space]
        if not usable:
            raise WaybillError(Code.REFUSED, _OTHER_IDS)
        if stamped and not (usable := [s for s in usable if s.checks_stamps]):
            raise WaybillError(Code.UNAVAILABLE, "only nodes that are yet to be upgraded answer, and they cannot go on with this snapshot")
        ranks = {s: (s.fit, s is not failed, s.trusted, s.node == holder, failed is None and s is self._usual) for s in usable}
        best = max(ranks.values())
        chosen = random.choice([s for s in usable if ranks[s] == best])
        if chosen.node != holder and (failed is None or failed is self._usual):
            self._usual = chosen
        return chosen

    def other(self, slow: Stream) -> Stream | None:
        """Returns the stream for a hedge. A node that checks stamps also knows of those."""
        streams = [s for endpoint in self._endpoints if (s := endpoint.current()) and s.node != slow.node]
        fit = [s for s in streams if s.fit and s.checks_stamps and s.cluster == self._cluster]
        return random.choice([s for s in fit if s.trusted] or fit) if fit else None

    def id_space(self, own: bool) -> str:
        """Says where a transaction's ID counts. For one of the program's own that never changes, or a repeat could apply again."""
        spaces = [s.id_space for s in self._usable()]
        return self._id_space if own or self._id_space in spaces else spaces[0]

    def _usable(self) -> list[Stream]:
        self.check_open()
        greeted = [stream for endpoint in self._endpoints if (stream := endpoint.current())]
        cluster = self._cluster or self._choose(greeted)
        usable = [s for s in greeted if s.cluster == cluster]
        if not usable:
            raise self._unreachable(greeted)
        self._by_node = {s.node: s for s in usable}
        self._id_space = self._id_space or usable[0].id_space
        return usable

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
        failures = [failure for endpoint in self._endpoints if (failure := endpoint.failure)]
        failures += [WaybillError(Code.REFUSED, f"{s.address} belongs to cluster {s.cluster}, not {self._cluster}") for s in strays]
        final = len(failures) >= len(self._endpoints) and all(
            f.code in (Code.REFUSED, Code.PERMISSION_DENIED, Code.INVALID) for f in failures
        )
        reasons = "; ".join(f.message for f in failures[:3]) or "none has answered yet"
        return WaybillError(failures[0].code if final else Code.UNAVAILABLE, f"no node can be used: {reasons}")
