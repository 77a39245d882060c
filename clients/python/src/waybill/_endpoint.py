"""One listed address, and the streams to it."""

import random
import time
from pathlib import Path

from waybill._errors import WaybillError, no_answer
from waybill._stream import History, Stream


class Endpoint:
    """It has one stream, but keeps one that its node has retired until the work on it has ended."""

    def __init__(self, address: str, certs_dir: Path | None) -> None:
        self._address, self._certs_dir = address, certs_dir
        self.streams: tuple[Stream, ...] = ()
        self.failure: WaybillError | None = None
        self._pause = self._next_try = 0.0

    def current(self) -> Stream | None:
        for stream in reversed(self.streams):
            if stream.node and not stream.failure:
                return stream
        return None

    def tend(self, cluster: str | None, history: History) -> None:
        current, kept = self.current(), []
        for stream in self.streams:
            if stream.failure:
                self.failure, self._pause = stream.failure, 0 if stream.node else min(2 * self._pause + 0.05, 0.5)
                self._next_try = time.monotonic() + self._pause * (0.5 + random.random())
            elif current and stream is not current and stream.beat.retired and stream.idle:
                stream.close(no_answer(f"the connection to {self._address} was replaced"))
            else:
                kept.append(stream)
        if current:
            self.failure = None
        if (not kept or kept[-1].beat.retired) and time.monotonic() >= self._next_try:
            try:
                kept.append(Stream(self._address, cluster, self._certs_dir, history))
            except (WaybillError, OSError, RuntimeError) as error:  # The process is short of files or threads.
                self.failure = no_answer(f"cannot connect to {self._address}: {error}")
        self.streams = tuple(kept)
