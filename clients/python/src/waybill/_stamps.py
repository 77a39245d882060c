"""The stamps that go with the times that `now` has given."""

import threading
from collections import OrderedDict

_KEPT = 4096


class Stamps:
    """A time is a plain number, so its stamp is looked up. Those that were last given or used are kept."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._by_time: OrderedDict[int, str] = OrderedDict()

    def keep(self, time: int, stamp: str) -> None:
        with self._lock:
            self._by_time[time] = stamp
            if len(self._by_time) > _KEPT:
                self._by_time.popitem(last=False)

    def of(self, time: int) -> str:
        if time not in self._by_time:
            return ""
        with self._lock:
            if stamp := self._by_time.get(time, ""):
                self._by_time.move_to_end(time)
            return stamp
