import type { Json } from "./data.js";

/** The parts of OpenTelemetry's API that are used here. */
interface OtelSpan {
  isRecording(): boolean;
  setAttributes(attributes: object): unknown;
  setStatus(status: { code: number; message: string }): unknown;
  end(): void;
}

interface OtelContext {
  getValue(key: symbol): unknown;
}

interface Registered {
  context?: { active(): OtelContext };
  trace?: { getTracer(name: string): { startSpan(name: string, options: object, context: OtelContext): OtelSpan } };
}

/** Every copy of version 1 of that API registers under these, so that libraries with different copies work together. */
const [apiKey, spanKey] = [Symbol.for("opentelemetry.js.api.1"), Symbol.for("OpenTelemetry Context Key SPAN")];
const [clientKind, errorStatus] = [2, 2];

/** The span of one request. */
export class RequestSpan {
  private constructor(private readonly span: OtelSpan) {}

  /** Returns nothing unless the program is in a span that records. A feed, which may never end, gets none. */
  static start(path: string): RequestSpan | undefined {
    const api = (globalThis as Record<symbol, Registered | undefined>)[apiKey];
    const context = api?.context?.active();
    if (!api?.trace || !(context?.getValue(spanKey) as OtelSpan | undefined)?.isRecording() || path === "/v1/changes") return undefined;
    const operation = path.slice(path.lastIndexOf("/") + 1);
    const attributes = { "db.system.name": "waybill", "db.operation.name": operation };
    return new RequestSpan(api.trace.getTracer("waybill").startSpan(`waybill ${operation}`, { kind: clientKind, attributes }, context!));
  }

  /** Moves the nodes' times from a line of the answer to the span. */
  takeTimes(line: Json): void {
    if (!line.times) return;
    this.span.setAttributes(line.times);
    delete line.times;
  }

  /** Takes an error's code and not its message, which may have keys in it. */
  fail(code: string): void {
    this.span.setAttributes({ "error.type": code });
    this.span.setStatus({ code: errorStatus, message: code });
  }

  end(): void {
    this.span.end();
  }
}
