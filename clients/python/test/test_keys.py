"""Keys of several parts are those of all clients."""

import unittest
from pathlib import Path

from waybill import Span, WaybillError, key_of, keys_under, parts_of


class Keys(unittest.TestCase):
    def test_vectors(self) -> None:
        for line in (Path(__file__).parents[2] / "keys.tsv").read_text(encoding="utf-8").splitlines()[1:]:
            key, first, *fields = line.split("\t")
            more: list[str | int] = [int(field[2:]) if field[0] == "n" else field[2:] for field in fields]
            self.assertEqual(key_of(first[2:], *more), key.encode())
            self.assertEqual(keys_under(first[2:], *more), Span.prefix(key + "/"))
            self.assertEqual(parts_of(key), [first[2:], *(part if isinstance(part, str) else f"{part:020d}" for part in more)])

    def test_refusals(self) -> None:
        for part in (-1, 1 << 64, True, "\ud83d"):
            self.assertRaises(WaybillError, key_of, "ev", part)
        for key in ("100%", "%ff"):
            self.assertRaises(WaybillError, parts_of, key)
