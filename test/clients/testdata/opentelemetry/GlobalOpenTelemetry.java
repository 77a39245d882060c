package io.opentelemetry.api;

import io.opentelemetry.api.trace.Tracer;

public class GlobalOpenTelemetry {
  public static Tracer getTracer(String name) { return new Tracer(); }
}
