"""What the blocking client and the one for asyncio share."""

import os
from collections.abc import Sequence
from typing import ClassVar

from waybill._calls import Calls
from waybill._data import Add, Bytes, Delete, Put
from waybill._transaction import Run
from waybill._waiting import Waiter


class BaseClient:
    _waiter: ClassVar[Waiter]

    def __init__(
        self,
        endpoints: str | Sequence[str] | None = None,
        *,
        certs_dir: str | os.PathLike[str] | None = None,
        cluster: str | None = None,
        timeout: float = 30,
        node_timeout: float = 5,
    ) -> None:
        """Connects in the background. After a fork, make a new client.

        endpoints: the nodes' listen addresses; by default $WAYBILL_ENDPOINTS, or 127.0.0.1:7400.
        certs_dir: turns on TLS, with a directory from `waybill cert create`.
        cluster: the ID of the only cluster to use; by default the one that the endpoints agree on.
        timeout: the seconds that a call may take with all its retries, unless it has its own. A scan or a feed gets them for each page.
        node_timeout: the seconds that the first node has to answer. Each later one gets longer.
        """
        self._calls = Calls(self._waiter, endpoints, certs_dir, cluster, timeout, node_timeout)

    def close(self) -> None:
        """Ends the connections, and fails the calls under way."""
        self._calls.nodes.close()


class BaseTransaction:
    def __init__(self, run: Run) -> None:
        self._run = run

    def put(self, key: Bytes, value: Bytes) -> None:
        self._run.write(Put(key, value))

    def delete(self, key: Bytes) -> None:
        self._run.write(Delete(key))

    def add(self, key: Bytes, delta: int) -> None:
        """Adds to a counter without reading it, and so without a conflict."""
        self._run.write(Add(key, delta))
