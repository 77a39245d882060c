from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

ABORTED: Code
ALREADY_EXISTS: Code
CONDITION_FAILED: Code
CONFLICT: Code
DAMAGED: Code
DESCRIPTOR: _descriptor.FileDescriptor
DISK_FULL: Code
ID_REUSED: Code
INTERNAL: Code
INVALID: Code
NOT_COVERED: Code
NOT_FOUND: Code
OUTCOME_UNKNOWN: Code
OVERLOADED: Code
PERMISSION_DENIED: Code
READ_ONLY: Code
REFUSED: Code
SPAN_BUSY: Code
TOO_OLD: Code
UNAVAILABLE: Code

class Error(_message.Message):
    __slots__ = ["code", "message", "windows"]
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    WINDOWS_FIELD_NUMBER: _ClassVar[int]
    code: Code
    message: str
    windows: _containers.RepeatedCompositeFieldContainer[Window]
    def __init__(self, code: _Optional[_Union[Code, str]] = ..., message: _Optional[str] = ..., windows: _Optional[_Iterable[_Union[Window, _Mapping]]] = ...) -> None: ...

class Window(_message.Message):
    __slots__ = ["end", "start"]
    END_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    end: int
    start: int
    def __init__(self, start: _Optional[int] = ..., end: _Optional[int] = ...) -> None: ...

class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
