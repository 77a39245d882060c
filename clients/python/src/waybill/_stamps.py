"""The stamps that go with the times that `now` has given."""

import threading

RECENT = 1024


class Stamps:
    """A time is a plain number, so its stamp is looked up."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._recent: dict[int, str] = {}
        # For each stamp, a period that holds all its times that are no longer recent.
        self._earlier: dict[str, tuple[int, int]] = {}

    def keep(self, time: int, stamp: str) -> None:
        if not stamp:
            return
        with self._lock:
            self._recent[time] = stamp
            if len(self._recent) > RECENT:
                oldest, its = next(iter(self._recent.items()))
                first, last = self._earlier.get(its, (oldest, oldest))
                self._earlier = {**self._earlier, its: (min(first, oldest), max(last, oldest))}
                del self._recent[oldest]

    def of(self, time: int) -> str:
        """Takes no lock, since a time joins its period before it stops being recent."""
        return self._recent.get(time) or next((stamp for stamp, (first, last) in self._earlier.items() if first <= time <= last), "")
