"""Failures, and what they say about trying again."""

import enum
from typing import Any

import grpc
from google.protobuf import any_pb2, empty_pb2, unknown_fields

from waybill._api import error_pb2


class Code(enum.StrEnum):
    """Why a call failed. A write that fails with any code but OUTCOME_UNKNOWN or TOO_OLD applied nothing."""

    ABORTED = enum.auto()
    ALREADY_EXISTS = enum.auto()
    CONDITION_FAILED = enum.auto()
    CONFLICT = enum.auto()
    DAMAGED = enum.auto()
    DISK_FULL = enum.auto()
    ID_REUSED = enum.auto()
    INTERNAL = enum.auto()
    INVALID = enum.auto()
    NOT_COVERED = enum.auto()
    NOT_FOUND = enum.auto()
    OUTCOME_UNKNOWN = enum.auto()
    OVERLOADED = enum.auto()
    PERMISSION_DENIED = enum.auto()
    READ_ONLY = enum.auto()
    REFUSED = enum.auto()
    SPAN_BUSY = enum.auto()
    TOO_OLD = enum.auto()
    UNAVAILABLE = enum.auto()


class WaybillError(Exception):
    """A failed call. With OUTCOME_UNKNOWN, `txn_id` is for `txn_status`. With NOT_COVERED, `windows` has the times that are covered."""

    # A signal's handler has raised it within another call, about which it says nothing.
    _from_handler = False

    def __init__(self, code: Code, message: str, txn_id: str | None = None, windows: tuple[tuple[int, int], ...] = ()) -> None:
        super().__init__(code, message)
        self.code, self.message, self.txn_id, self.windows = code, message, txn_id, windows

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class NoAnswer(WaybillError):
    """The node may or may not have acted on the request."""


def no_answer(message: str) -> NoAnswer:
    return NoAnswer(Code.UNAVAILABLE, message)


def invalid(message: str) -> WaybillError:
    return WaybillError(Code.INVALID, message)


def note_doubt(txn_id: str, cancellation: BaseException) -> None:
    cancellation.add_note(f"Waybill's transaction {txn_id} may or may not have committed.")


def unknown_outcome(txn_id: str, cause: WaybillError) -> WaybillError:
    return WaybillError(Code.OUTCOME_UNKNOWN, f"transaction {txn_id} may or may not have committed: {cause.message}", txn_id)


def leaves_doubt(error: WaybillError) -> bool:
    return isinstance(error, NoAnswer) or error.code is Code.OUTCOME_UNKNOWN


def passes(error: WaybillError) -> bool:
    """Reports whether another try, perhaps at another node, may do better."""
    return error.code in (Code.UNAVAILABLE, Code.OVERLOADED, Code.OUTCOME_UNKNOWN) and not error._from_handler


def from_node(error: error_pb2.Error) -> WaybillError:
    known = error_pb2.DESCRIPTOR.enum_types_by_name["Code"].values_by_number.get(error.code)
    code = Code.__members__.get(known.name if known else "", Code.INTERNAL)
    return WaybillError(code, error.message, windows=tuple((w.start, w.end) for w in error.windows))


def from_grpc(failure: grpc.RpcError, address: str) -> WaybillError:
    """A status without Waybill's detail is a connection's or a proxy's, and says nothing of what became of a request."""
    details_field = 3  # of google.rpc.Status, which would take another dependency
    for name, value in failure.trailing_metadata() or ():
        if name == "grpc-status-details-bin":
            fields: Any = unknown_fields.UnknownFieldSet(empty_pb2.Empty.FromString(value))
            for field in fields:
                error = error_pb2.Error()
                if field.field_number == details_field and any_pb2.Any.FromString(field.data).Unpack(error):
                    return from_node(error)
    return no_answer(f"no answer from {address}: {failure.details()}")
