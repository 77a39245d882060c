"""What no scene can stage: a period that comes differently when it is read again (bug 254)."""

import unittest

from waybill import Code, Version, WaybillError
from waybill._api import kv_pb2
from waybill._feed import _Position


def versions(*keys: bytes) -> kv_pb2.ChangesResponse:
    return kv_pb2.ChangesResponse(versions=[kv_pb2.Version(key=key, timestamp=7) for key in keys])


class CutPeriod(unittest.TestCase):
    def setUp(self) -> None:
        self.position = _Position(kv_pb2.ChangesRequest(since=1, follow=True))
        self.position.take(versions(b"a", b"b"))
        self.assertEqual(self.position.resume(), kv_pb2.ChangesRequest(since=1, resolving=7))

    def test_the_same_goes_on(self) -> None:
        self.assertEqual(self.position.take(versions(b"a", b"b", b"c")), [Version(b"c", b"", 7, 0, "")])

    def test_other_versions_are_a_loss(self) -> None:
        with self.assertRaisesRegex(WaybillError, Code.NOT_COVERED):
            self.position.take(versions(b"a", b"c"))

    def test_fewer_versions_are_a_loss(self) -> None:
        self.position.take(versions(b"a"))
        with self.assertRaisesRegex(WaybillError, Code.NOT_COVERED):
            self.position.take(kv_pb2.ChangesResponse(resolved=7, cursor="next"))
