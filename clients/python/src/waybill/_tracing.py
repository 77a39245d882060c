"""OpenTelemetry spans, for a program that has imported that library itself."""

import sys
from collections.abc import Awaitable, Callable
from typing import Any

from waybill._api import batch_pb2
from waybill._errors import WaybillError


def recording() -> Any:
    """Returns the module opentelemetry.trace while the program is in a span that records, and otherwise None."""
    trace = sys.modules.get("opentelemetry.trace")
    current = getattr(trace, "get_current_span", None)  # Another thread may still be importing it.
    return trace if current and current().is_recording() else None


def _operation(call: batch_pb2.Call) -> str:
    if call.HasField("step"):
        return "commit" if call.step.commit else "step"
    return next(field.name for field, _ in call.ListFields() if field.message_type)


async def in_span(
    trace: Any, call: batch_pb2.Call, exchange: Callable[..., Awaitable[batch_pb2.Answer | WaybillError]], *arguments: object
) -> batch_pb2.Answer | WaybillError:
    """The span has an error's code and not its message, which may have keys in it."""
    call.timed, operation = True, _operation(call)
    span = trace.get_tracer("waybill").start_span(
        f"waybill {operation}", kind=trace.SpanKind.CLIENT, attributes={"db.system.name": "waybill", "db.operation.name": operation}
    )
    try:
        answer = await exchange(call, *arguments)
        if isinstance(answer, WaybillError):
            span.set_attribute("error.type", answer.code.name.lower())
            span.set_status(trace.Status(trace.StatusCode.ERROR, answer.code.name.lower()))
        else:
            span.set_attributes(dict(answer.times))
        return answer
    finally:
        span.end()
