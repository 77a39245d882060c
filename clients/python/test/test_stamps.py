"""No time of `now` loses its stamp, however many follow it."""

import unittest

from waybill._stamps import RECENT, Stamps


class ManyTimes(unittest.TestCase):
    def test_each_keeps_its_stamp(self) -> None:
        stamps, times = Stamps(), range(10, 30 * RECENT, 10)
        for time in times:
            stamps.keep(time, "first" if time < 100 else "second")
        self.assertEqual([stamps.of(time) for time in times], ["first" if time < 100 else "second" for time in times])
        self.assertEqual([stamps.of(time) for time in (0, 95, times[-1] - 1)], ["", "", ""])
