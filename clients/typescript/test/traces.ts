// A scene of test/clients: calls get spans from the OpenTelemetry SDK. The arguments are a prefix for its keys, and the nodes.
import assert from "node:assert/strict";
import { context, SpanKind, SpanStatusCode, trace } from "@opentelemetry/api";
import { AsyncLocalStorageContextManager } from "@opentelemetry/context-async-hooks";
import { BasicTracerProvider, InMemorySpanExporter, SimpleSpanProcessor } from "@opentelemetry/sdk-trace-base";
import { Client } from "../src/index.js";

const [prefix, ...endpoints] = process.argv.slice(2);
const [db, key, exporter] = [new Client(endpoints), `${prefix}k`, new InMemorySpanExporter()];
const provider = new BasicTracerProvider({ spanProcessors: [new SimpleSpanProcessor(exporter)] });
trace.setGlobalTracerProvider(provider);
context.setGlobalContextManager(new AsyncLocalStorageContextManager().enable());

await new Client(endpoints).put(key, "0");
await provider.forceFlush();
assert.equal(exporter.getFinishedSpans().length, 0);

const parent = trace.getTracer("test").startSpan("program");
await context.with(trace.setSpan(context.active(), parent), async () => {
  await db.put(key, "1");
  assert.equal((await db.get(key))?.value, "1");
  for await (const row of db.scan({ prefix: key })) assert.equal(row.value, "1");
  await assert.rejects(db.txn({ if: [{ key, absent: true }], writes: [{ delete: { key } }] }));
});
await provider.forceFlush();

const spans = exporter.getFinishedSpans();
assert.ok(spans.every((span) => span.parentSpanContext?.spanId === parent.spanContext().spanId && span.kind === SpanKind.CLIENT));
assert.ok(spans.every((span) => span.status.message !== "invalid"));
// A busy machine may add tries that fail.
const timed = spans.filter((span) => "waybill.queue_ms" in span.attributes);
assert.deepEqual(timed.map((span) => span.name), ["waybill txn", "waybill get", "waybill scan"]);
assert.deepEqual(spans.at(-1)!.status, { code: SpanStatusCode.ERROR, message: "condition_failed" });
console.log("done");
