"""A client for Waybill. `Client` blocks, and `AsyncClient` has the same calls for asyncio."""

from waybill._async import AsyncClient, AsyncTransaction
from waybill._blocking import Client, Transaction
from waybill._data import Absent, Add, Committed, Delete, Equals, Fingerprint, Outcome, Put, Result, ResumePoint, Row, Span, Version
from waybill._errors import Code, WaybillError
from waybill._keys import key_of, keys_under, parts_of
from waybill._lookup import Where

__all__ = [
    "Absent",
    "Add",
    "AsyncClient",
    "AsyncTransaction",
    "Client",
    "Code",
    "Committed",
    "Delete",
    "Equals",
    "Fingerprint",
    "Outcome",
    "Put",
    "Result",
    "ResumePoint",
    "Row",
    "Span",
    "Transaction",
    "Version",
    "WaybillError",
    "Where",
    "key_of",
    "keys_under",
    "parts_of",
]
