"""A scene of test/clients: calls get spans from the OpenTelemetry SDK. The argument is a prefix for its keys."""

import asyncio
import contextlib
import sys

from waybill import Absent, AsyncClient, Client, Put, Span, WaybillError

KEY = sys.argv[1] + "k"


async def get_async() -> None:
    async with AsyncClient() as db:
        await db.get(KEY)


def main(db: Client) -> None:
    db.put(KEY, "0")
    assert not any(name.startswith("opentelemetry") for name in sys.modules)

    from opentelemetry import trace
    from opentelemetry.sdk.trace import TracerProvider
    from opentelemetry.sdk.trace.export import SimpleSpanProcessor
    from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

    provider, exporter = TracerProvider(), InMemorySpanExporter()
    provider.add_span_processor(SimpleSpanProcessor(exporter))
    trace.set_tracer_provider(provider)
    db.get(KEY)
    assert not exporter.get_finished_spans()

    with trace.get_tracer("test").start_as_current_span("program") as parent:
        db.get(KEY)
        db.update(lambda tx: tx.put(KEY, "1" if tx.get(KEY) else ""))
        list(db.scan(Span.prefix(KEY)))
        asyncio.run(get_async())
        with contextlib.suppress(WaybillError):
            db.txn([Put(KEY, "2")], conditions=[Absent(KEY)])
        spans = exporter.get_finished_spans()

    assert all(span.parent == parent.get_span_context() and span.kind == trace.SpanKind.CLIENT for span in spans)
    # A busy machine may add tries that fail, and runs of the transaction.
    timed = {span.name: span.attributes for span in spans if span.attributes and "waybill.queue_ms" in span.attributes}
    assert timed.keys() >= {"waybill get", "waybill step", "waybill commit", "waybill scan"}, timed
    assert timed["waybill commit"]["waybill.disk_ms"] or timed["waybill commit"]["waybill.replication_ms"], timed
    assert (spans[-1].name, spans[-1].status.description) == ("waybill txn", "condition_failed")
    print("done")


with Client() as client:
    main(client)
