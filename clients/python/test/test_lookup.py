"""Values in lookups."""

import unittest

from waybill import WaybillError, Where
from waybill._lookup import to_lookup


class Values(unittest.TestCase):
    def test_a_large_number_is_exact_or_refused(self) -> None:
        """Bug 4025."""
        request = to_lookup(Where("by-code", [2**60, 2.0**53 - 1]), None, False)
        self.assertEqual(list(request.equals), ["1152921504606846976", "9007199254740991.0"])
        for where in (Where("by-code", [2.0**60]), Where("by-code", below=-(2.0**53))):
            self.assertRaises(WaybillError, to_lookup, where, None, False)
