from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ChangesRequest(_message.Message):
    __slots__ = ["cursor", "follow", "part", "parts", "relative", "resolving", "since", "span", "stamp", "unproven", "until"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    FOLLOW_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    RELATIVE_FIELD_NUMBER: _ClassVar[int]
    RESOLVING_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    UNPROVEN_FIELD_NUMBER: _ClassVar[int]
    UNTIL_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    follow: bool
    part: int
    parts: int
    relative: bool
    resolving: int
    since: int
    span: KeySpan
    stamp: str
    unproven: bool
    until: int
    def __init__(self, span: _Optional[_Union[KeySpan, _Mapping]] = ..., since: _Optional[int] = ..., until: _Optional[int] = ..., follow: bool = ..., resolving: _Optional[int] = ..., cursor: _Optional[str] = ..., part: _Optional[int] = ..., parts: _Optional[int] = ..., stamp: _Optional[str] = ..., unproven: bool = ..., relative: bool = ...) -> None: ...

class ChangesResponse(_message.Message):
    __slots__ = ["cursor", "resolved", "resolving", "versions"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    RESOLVED_FIELD_NUMBER: _ClassVar[int]
    RESOLVING_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    resolved: int
    resolving: int
    versions: _containers.RepeatedCompositeFieldContainer[Version]
    def __init__(self, versions: _Optional[_Iterable[_Union[Version, _Mapping]]] = ..., resolved: _Optional[int] = ..., resolving: _Optional[int] = ..., cursor: _Optional[str] = ...) -> None: ...

class CountRequest(_message.Message):
    __slots__ = ["as_of", "span", "stamp"]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    as_of: int
    span: KeySpan
    stamp: str
    def __init__(self, span: _Optional[_Union[KeySpan, _Mapping]] = ..., as_of: _Optional[int] = ..., stamp: _Optional[str] = ...) -> None: ...

class CountResponse(_message.Message):
    __slots__ = ["rows"]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    rows: int
    def __init__(self, rows: _Optional[int] = ...) -> None: ...

class FingerprintResponse(_message.Message):
    __slots__ = ["fingerprint", "rows"]
    FINGERPRINT_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    fingerprint: str
    rows: int
    def __init__(self, rows: _Optional[int] = ..., fingerprint: _Optional[str] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ["as_of", "key", "keys", "stamp"]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    as_of: int
    key: bytes
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    stamp: str
    def __init__(self, key: _Optional[bytes] = ..., as_of: _Optional[int] = ..., keys: _Optional[_Iterable[bytes]] = ..., stamp: _Optional[str] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ["read_timestamp", "row", "rows", "stamp"]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    ROW_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    read_timestamp: int
    row: KeyValue
    rows: _containers.RepeatedCompositeFieldContainer[KeyValue]
    stamp: str
    def __init__(self, row: _Optional[_Union[KeyValue, _Mapping]] = ..., read_timestamp: _Optional[int] = ..., rows: _Optional[_Iterable[_Union[KeyValue, _Mapping]]] = ..., stamp: _Optional[str] = ...) -> None: ...

class HistoryRequest(_message.Message):
    __slots__ = ["after", "as_of", "key", "stamp"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    after: int
    as_of: int
    key: bytes
    stamp: str
    def __init__(self, key: _Optional[bytes] = ..., as_of: _Optional[int] = ..., stamp: _Optional[str] = ..., after: _Optional[int] = ...) -> None: ...

class HistoryResponse(_message.Message):
    __slots__ = ["next", "read_timestamp", "stamp", "versions"]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    next: int
    read_timestamp: int
    stamp: str
    versions: _containers.RepeatedCompositeFieldContainer[Version]
    def __init__(self, versions: _Optional[_Iterable[_Union[Version, _Mapping]]] = ..., read_timestamp: _Optional[int] = ..., stamp: _Optional[str] = ..., next: _Optional[int] = ...) -> None: ...

class KeySpan(_message.Message):
    __slots__ = ["to"]
    FROM_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    to: bytes
    def __init__(self, to: _Optional[bytes] = ..., **kwargs) -> None: ...

class KeyValue(_message.Message):
    __slots__ = ["absent", "key", "timestamp", "value"]
    ABSENT_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    absent: bool
    key: bytes
    timestamp: int
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., timestamp: _Optional[int] = ..., absent: bool = ...) -> None: ...

class LockOwner(_message.Message):
    __slots__ = ["conflicts", "id", "several", "since"]
    CONFLICTS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    SEVERAL_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    conflicts: int
    id: int
    several: bool
    since: int
    def __init__(self, id: _Optional[int] = ..., since: _Optional[int] = ..., conflicts: _Optional[int] = ..., several: bool = ...) -> None: ...

class LockRequest(_message.Message):
    __slots__ = ["keys", "lookup", "owner", "read_keys", "read_lookups", "read_spans", "read_timestamp", "release", "release_lookups", "renew", "renew_lookups", "scan", "stamp"]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    LOOKUP_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    READ_KEYS_FIELD_NUMBER: _ClassVar[int]
    READ_LOOKUPS_FIELD_NUMBER: _ClassVar[int]
    READ_SPANS_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    RELEASE_LOOKUPS_FIELD_NUMBER: _ClassVar[int]
    RENEW_FIELD_NUMBER: _ClassVar[int]
    RENEW_LOOKUPS_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    lookup: LookupRequest
    owner: LockOwner
    read_keys: _containers.RepeatedScalarFieldContainer[bytes]
    read_lookups: _containers.RepeatedScalarFieldContainer[str]
    read_spans: _containers.RepeatedCompositeFieldContainer[KeySpan]
    read_timestamp: int
    release: _containers.RepeatedScalarFieldContainer[bytes]
    release_lookups: _containers.RepeatedScalarFieldContainer[str]
    renew: _containers.RepeatedScalarFieldContainer[bytes]
    renew_lookups: _containers.RepeatedScalarFieldContainer[str]
    scan: ScanRequest
    stamp: str
    def __init__(self, owner: _Optional[_Union[LockOwner, _Mapping]] = ..., keys: _Optional[_Iterable[bytes]] = ..., scan: _Optional[_Union[ScanRequest, _Mapping]] = ..., read_timestamp: _Optional[int] = ..., read_keys: _Optional[_Iterable[bytes]] = ..., read_spans: _Optional[_Iterable[_Union[KeySpan, _Mapping]]] = ..., renew: _Optional[_Iterable[bytes]] = ..., release: _Optional[_Iterable[bytes]] = ..., stamp: _Optional[str] = ..., lookup: _Optional[_Union[LookupRequest, _Mapping]] = ..., read_lookups: _Optional[_Iterable[str]] = ..., renew_lookups: _Optional[_Iterable[str]] = ..., release_lookups: _Optional[_Iterable[str]] = ...) -> None: ...

class LockResponse(_message.Message):
    __slots__ = ["held", "held_lookups", "read_timestamp", "stamp"]
    HELD_FIELD_NUMBER: _ClassVar[int]
    HELD_LOOKUPS_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    held: _containers.RepeatedScalarFieldContainer[bytes]
    held_lookups: _containers.RepeatedScalarFieldContainer[str]
    read_timestamp: int
    stamp: str
    def __init__(self, read_timestamp: _Optional[int] = ..., held: _Optional[_Iterable[bytes]] = ..., stamp: _Optional[str] = ..., held_lookups: _Optional[_Iterable[str]] = ...) -> None: ...

class LookupRequest(_message.Message):
    __slots__ = ["after", "as_of", "at_least", "below", "equals", "for_txn", "index", "limit", "pending", "reverse", "stamp"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    BELOW_FIELD_NUMBER: _ClassVar[int]
    EQUALS_FIELD_NUMBER: _ClassVar[int]
    FOR_TXN_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PENDING_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    after: str
    as_of: int
    at_least: str
    below: str
    equals: _containers.RepeatedScalarFieldContainer[str]
    for_txn: bool
    index: str
    limit: int
    pending: _containers.RepeatedCompositeFieldContainer[TxnRequest.Write]
    reverse: bool
    stamp: str
    def __init__(self, index: _Optional[str] = ..., equals: _Optional[_Iterable[str]] = ..., at_least: _Optional[str] = ..., below: _Optional[str] = ..., as_of: _Optional[int] = ..., limit: _Optional[int] = ..., reverse: bool = ..., after: _Optional[str] = ..., stamp: _Optional[str] = ..., for_txn: bool = ..., pending: _Optional[_Iterable[_Union[TxnRequest.Write, _Mapping]]] = ...) -> None: ...

class LookupResponse(_message.Message):
    __slots__ = ["next", "read", "read_timestamp", "rows", "stamp"]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    next: str
    read: str
    read_timestamp: int
    rows: _containers.RepeatedCompositeFieldContainer[KeyValue]
    stamp: str
    def __init__(self, rows: _Optional[_Iterable[_Union[KeyValue, _Mapping]]] = ..., read_timestamp: _Optional[int] = ..., stamp: _Optional[str] = ..., next: _Optional[str] = ..., read: _Optional[str] = ...) -> None: ...

class NowRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class NowResponse(_message.Message):
    __slots__ = ["stamp", "timestamp"]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    stamp: str
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ..., stamp: _Optional[str] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ["as_of", "limit", "of_present", "reverse", "span", "stamp", "with_cursor"]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    OF_PRESENT_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    WITH_CURSOR_FIELD_NUMBER: _ClassVar[int]
    as_of: int
    limit: int
    of_present: bool
    reverse: bool
    span: KeySpan
    stamp: str
    with_cursor: bool
    def __init__(self, span: _Optional[_Union[KeySpan, _Mapping]] = ..., as_of: _Optional[int] = ..., limit: _Optional[int] = ..., reverse: bool = ..., with_cursor: bool = ..., of_present: bool = ..., stamp: _Optional[str] = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ["cursor", "read_timestamp", "rows", "stamp"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    read_timestamp: int
    rows: _containers.RepeatedCompositeFieldContainer[KeyValue]
    stamp: str
    def __init__(self, rows: _Optional[_Iterable[_Union[KeyValue, _Mapping]]] = ..., read_timestamp: _Optional[int] = ..., cursor: _Optional[str] = ..., stamp: _Optional[str] = ...) -> None: ...

class TxnRequest(_message.Message):
    __slots__ = ["conditions", "gets", "id", "lock_owner", "read_keys", "read_lookups", "read_spans", "read_timestamp", "stamp", "writes"]
    class Condition(_message.Message):
        __slots__ = ["absent", "key", "value"]
        ABSENT_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        absent: bool
        key: bytes
        value: bytes
        def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., absent: bool = ...) -> None: ...
    class Write(_message.Message):
        __slots__ = ["delta", "key", "kind", "value"]
        class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
            __slots__ = []
        ADD: TxnRequest.Write.Kind
        DELETE: TxnRequest.Write.Kind
        DELTA_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        KIND_FIELD_NUMBER: _ClassVar[int]
        PUT: TxnRequest.Write.Kind
        VALUE_FIELD_NUMBER: _ClassVar[int]
        delta: int
        key: bytes
        kind: TxnRequest.Write.Kind
        value: bytes
        def __init__(self, kind: _Optional[_Union[TxnRequest.Write.Kind, str]] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., delta: _Optional[int] = ...) -> None: ...
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    GETS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LOCK_OWNER_FIELD_NUMBER: _ClassVar[int]
    READ_KEYS_FIELD_NUMBER: _ClassVar[int]
    READ_LOOKUPS_FIELD_NUMBER: _ClassVar[int]
    READ_SPANS_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[TxnRequest.Condition]
    gets: _containers.RepeatedScalarFieldContainer[bytes]
    id: str
    lock_owner: LockOwner
    read_keys: _containers.RepeatedScalarFieldContainer[bytes]
    read_lookups: _containers.RepeatedScalarFieldContainer[str]
    read_spans: _containers.RepeatedCompositeFieldContainer[KeySpan]
    read_timestamp: int
    stamp: str
    writes: _containers.RepeatedCompositeFieldContainer[TxnRequest.Write]
    def __init__(self, id: _Optional[str] = ..., conditions: _Optional[_Iterable[_Union[TxnRequest.Condition, _Mapping]]] = ..., writes: _Optional[_Iterable[_Union[TxnRequest.Write, _Mapping]]] = ..., gets: _Optional[_Iterable[bytes]] = ..., read_timestamp: _Optional[int] = ..., read_keys: _Optional[_Iterable[bytes]] = ..., read_spans: _Optional[_Iterable[_Union[KeySpan, _Mapping]]] = ..., lock_owner: _Optional[_Union[LockOwner, _Mapping]] = ..., stamp: _Optional[str] = ..., read_lookups: _Optional[_Iterable[str]] = ...) -> None: ...

class TxnResponse(_message.Message):
    __slots__ = ["counters", "gets", "id", "stamp", "timestamp"]
    COUNTERS_FIELD_NUMBER: _ClassVar[int]
    GETS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    counters: _containers.RepeatedCompositeFieldContainer[KeyValue]
    gets: _containers.RepeatedCompositeFieldContainer[KeyValue]
    id: str
    stamp: str
    timestamp: int
    def __init__(self, id: _Optional[str] = ..., timestamp: _Optional[int] = ..., gets: _Optional[_Iterable[_Union[KeyValue, _Mapping]]] = ..., counters: _Optional[_Iterable[_Union[KeyValue, _Mapping]]] = ..., stamp: _Optional[str] = ...) -> None: ...

class TxnStatusRequest(_message.Message):
    __slots__ = ["id"]
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class TxnStatusResponse(_message.Message):
    __slots__ = ["known_since", "state", "timestamp"]
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ABORTED: TxnStatusResponse.State
    COMMITTED: TxnStatusResponse.State
    KNOWN_SINCE_FIELD_NUMBER: _ClassVar[int]
    NOT_COMMITTED: TxnStatusResponse.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN: TxnStatusResponse.State
    known_since: int
    state: TxnStatusResponse.State
    timestamp: int
    def __init__(self, state: _Optional[_Union[TxnStatusResponse.State, str]] = ..., timestamp: _Optional[int] = ..., known_since: _Optional[int] = ...) -> None: ...

class Version(_message.Message):
    __slots__ = ["author", "deleted", "key", "timestamp", "value"]
    AUTHOR_FIELD_NUMBER: _ClassVar[int]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    IMPORT_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    author: str
    deleted: bool
    key: bytes
    timestamp: int
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., timestamp: _Optional[int] = ..., deleted: bool = ..., author: _Optional[str] = ..., **kwargs) -> None: ...

class WaitRequest(_message.Message):
    __slots__ = ["after", "key", "relative", "stamp", "unproven"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    RELATIVE_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    UNPROVEN_FIELD_NUMBER: _ClassVar[int]
    after: int
    key: bytes
    relative: bool
    stamp: str
    unproven: bool
    def __init__(self, key: _Optional[bytes] = ..., after: _Optional[int] = ..., stamp: _Optional[str] = ..., unproven: bool = ..., relative: bool = ...) -> None: ...

class WaitResponse(_message.Message):
    __slots__ = ["version"]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    version: Version
    def __init__(self, version: _Optional[_Union[Version, _Mapping]] = ...) -> None: ...
