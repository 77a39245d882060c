"""A wait ends, even if its time is up before it has begun (bug 2680)."""

import threading
import unittest

from waybill._waiting import Blocking, finish


class ShortWaits(unittest.TestCase):
    def test_each_ends(self) -> None:
        def wait_often() -> None:
            for _ in range(40000):
                finish(Blocking().wait(1e-7))

        caller = threading.Thread(target=wait_often, daemon=True)
        caller.start()
        caller.join(60)
        self.assertFalse(caller.is_alive())
