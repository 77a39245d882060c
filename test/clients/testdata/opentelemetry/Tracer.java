package io.opentelemetry.api.trace;

public class Tracer {
  public SpanBuilder spanBuilder(String name) { return new SpanBuilder(name); }
}
