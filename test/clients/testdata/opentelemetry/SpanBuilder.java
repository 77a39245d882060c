package io.opentelemetry.api.trace;

public record SpanBuilder(String text) {
  public SpanBuilder setSpanKind(SpanKind kind) { return new SpanBuilder(text + " " + kind); }
  public Span startSpan() { return new Span().add(text); }
}
