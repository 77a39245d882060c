from waybill._api import error_pb2 as _error_pb2
from waybill._api import kv_pb2 as _kv_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Answer(_message.Message):
    __slots__ = ["again", "count", "cursor", "error", "fingerprint", "hint", "history", "id", "lookup", "rest", "rows", "stamp", "status", "times", "timestamp", "txn", "txn_id", "wait"]
    class TimesEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: float
        def __init__(self, key: _Optional[str] = ..., value: _Optional[float] = ...) -> None: ...
    AGAIN_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    FINGERPRINT_FIELD_NUMBER: _ClassVar[int]
    HINT_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LOOKUP_FIELD_NUMBER: _ClassVar[int]
    REST_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    TIMES_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    TXN_ID_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    again: bool
    count: int
    cursor: str
    error: _error_pb2.Error
    fingerprint: _kv_pb2.FingerprintResponse
    hint: Hint
    history: _kv_pb2.HistoryResponse
    id: int
    lookup: _kv_pb2.LookupResponse
    rest: _kv_pb2.KeySpan
    rows: _containers.RepeatedCompositeFieldContainer[_kv_pb2.KeyValue]
    stamp: str
    status: _kv_pb2.TxnStatusResponse
    times: _containers.ScalarMap[str, float]
    timestamp: int
    txn: _kv_pb2.TxnResponse
    txn_id: str
    wait: _kv_pb2.WaitResponse
    def __init__(self, id: _Optional[int] = ..., error: _Optional[_Union[_error_pb2.Error, _Mapping]] = ..., rows: _Optional[_Iterable[_Union[_kv_pb2.KeyValue, _Mapping]]] = ..., timestamp: _Optional[int] = ..., rest: _Optional[_Union[_kv_pb2.KeySpan, _Mapping]] = ..., count: _Optional[int] = ..., txn: _Optional[_Union[_kv_pb2.TxnResponse, _Mapping]] = ..., status: _Optional[_Union[_kv_pb2.TxnStatusResponse, _Mapping]] = ..., cursor: _Optional[str] = ..., txn_id: _Optional[str] = ..., again: bool = ..., hint: _Optional[_Union[Hint, _Mapping]] = ..., stamp: _Optional[str] = ..., lookup: _Optional[_Union[_kv_pb2.LookupResponse, _Mapping]] = ..., times: _Optional[_Mapping[str, float]] = ..., history: _Optional[_Union[_kv_pb2.HistoryResponse, _Mapping]] = ..., wait: _Optional[_Union[_kv_pb2.WaitResponse, _Mapping]] = ..., fingerprint: _Optional[_Union[_kv_pb2.FingerprintResponse, _Mapping]] = ...) -> None: ...

class Answers(_message.Message):
    __slots__ = ["answers", "beat", "cluster", "given_up", "id_space", "last_piece", "node", "piece", "stamps"]
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    BEAT_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    GIVEN_UP_FIELD_NUMBER: _ClassVar[int]
    ID_SPACE_FIELD_NUMBER: _ClassVar[int]
    LAST_PIECE_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    PIECE_FIELD_NUMBER: _ClassVar[int]
    STAMPS_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[Answer]
    beat: Beat
    cluster: str
    given_up: int
    id_space: str
    last_piece: bool
    node: int
    piece: bytes
    stamps: bool
    def __init__(self, answers: _Optional[_Iterable[_Union[Answer, _Mapping]]] = ..., node: _Optional[int] = ..., cluster: _Optional[str] = ..., id_space: _Optional[str] = ..., beat: _Optional[_Union[Beat, _Mapping]] = ..., piece: _Optional[bytes] = ..., last_piece: bool = ..., given_up: _Optional[int] = ..., stamps: bool = ...) -> None: ...

class Beat(_message.Message):
    __slots__ = ["cut_off", "last_call", "receiving", "retired", "transactions"]
    CUT_OFF_FIELD_NUMBER: _ClassVar[int]
    LAST_CALL_FIELD_NUMBER: _ClassVar[int]
    RECEIVING_FIELD_NUMBER: _ClassVar[int]
    RETIRED_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    cut_off: bool
    last_call: int
    receiving: bool
    retired: bool
    transactions: int
    def __init__(self, last_call: _Optional[int] = ..., receiving: bool = ..., cut_off: bool = ..., retired: bool = ..., transactions: _Optional[int] = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ["count", "cursor", "fingerprint", "get", "hedge", "hint", "history", "id", "lookup", "now", "scan", "status", "step", "timed", "timeout_ms", "txn", "wait"]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    FINGERPRINT_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    HEDGE_FIELD_NUMBER: _ClassVar[int]
    HINT_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LOOKUP_FIELD_NUMBER: _ClassVar[int]
    NOW_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    STEP_FIELD_NUMBER: _ClassVar[int]
    TIMED_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    count: _kv_pb2.CountRequest
    cursor: CursorRequest
    fingerprint: _kv_pb2.CountRequest
    get: _kv_pb2.GetRequest
    hedge: bool
    hint: bool
    history: _kv_pb2.HistoryRequest
    id: int
    lookup: _kv_pb2.LookupRequest
    now: _kv_pb2.NowRequest
    scan: _kv_pb2.ScanRequest
    status: _kv_pb2.TxnStatusRequest
    step: Step
    timed: bool
    timeout_ms: int
    txn: _kv_pb2.TxnRequest
    wait: _kv_pb2.WaitRequest
    def __init__(self, id: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., hint: bool = ..., hedge: bool = ..., timed: bool = ..., get: _Optional[_Union[_kv_pb2.GetRequest, _Mapping]] = ..., scan: _Optional[_Union[_kv_pb2.ScanRequest, _Mapping]] = ..., count: _Optional[_Union[_kv_pb2.CountRequest, _Mapping]] = ..., txn: _Optional[_Union[_kv_pb2.TxnRequest, _Mapping]] = ..., status: _Optional[_Union[_kv_pb2.TxnStatusRequest, _Mapping]] = ..., now: _Optional[_Union[_kv_pb2.NowRequest, _Mapping]] = ..., cursor: _Optional[_Union[CursorRequest, _Mapping]] = ..., step: _Optional[_Union[Step, _Mapping]] = ..., lookup: _Optional[_Union[_kv_pb2.LookupRequest, _Mapping]] = ..., history: _Optional[_Union[_kv_pb2.HistoryRequest, _Mapping]] = ..., wait: _Optional[_Union[_kv_pb2.WaitRequest, _Mapping]] = ..., fingerprint: _Optional[_Union[_kv_pb2.CountRequest, _Mapping]] = ...) -> None: ...

class Calls(_message.Message):
    __slots__ = ["calls"]
    CALLS_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[Call]
    def __init__(self, calls: _Optional[_Iterable[_Union[Call, _Mapping]]] = ...) -> None: ...

class CursorRequest(_message.Message):
    __slots__ = ["as_of", "span", "stamp"]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    as_of: int
    span: _kv_pb2.KeySpan
    stamp: str
    def __init__(self, span: _Optional[_Union[_kv_pb2.KeySpan, _Mapping]] = ..., as_of: _Optional[int] = ..., stamp: _Optional[str] = ...) -> None: ...

class Hint(_message.Message):
    __slots__ = ["node", "span"]
    NODE_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    node: int
    span: _kv_pb2.KeySpan
    def __init__(self, span: _Optional[_Union[_kv_pb2.KeySpan, _Mapping]] = ..., node: _Optional[int] = ...) -> None: ...

class Step(_message.Message):
    __slots__ = ["abandon", "commit", "for_update", "keys", "lookup", "name", "read_only", "scan", "transaction", "writes"]
    ABANDON_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    FOR_UPDATE_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    LOOKUP_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    READ_ONLY_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    abandon: bool
    commit: bool
    for_update: bool
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    lookup: _kv_pb2.LookupRequest
    name: bytes
    read_only: bool
    scan: _kv_pb2.ScanRequest
    transaction: int
    writes: _containers.RepeatedCompositeFieldContainer[_kv_pb2.TxnRequest.Write]
    def __init__(self, transaction: _Optional[int] = ..., read_only: bool = ..., writes: _Optional[_Iterable[_Union[_kv_pb2.TxnRequest.Write, _Mapping]]] = ..., keys: _Optional[_Iterable[bytes]] = ..., for_update: bool = ..., scan: _Optional[_Union[_kv_pb2.ScanRequest, _Mapping]] = ..., name: _Optional[bytes] = ..., commit: bool = ..., abandon: bool = ..., lookup: _Optional[_Union[_kv_pb2.LookupRequest, _Mapping]] = ...) -> None: ...
