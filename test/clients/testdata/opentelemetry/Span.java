package io.opentelemetry.api.trace;

/** Prints itself when it ends. */
public class Span {
  private final StringBuilder text = new StringBuilder();

  public static Span current() { return new Span(); }
  public boolean isRecording() { return Boolean.getBoolean("recording"); }
  public Span setAttribute(String key, String value) { return add(" " + key + "=" + value); }
  public Span setAttribute(String key, double value) { return add(" " + key + "=" + value); }
  public Span setStatus(StatusCode code, String description) { return add(" " + code + ":" + description); }
  public void end() { System.out.println(text); }

  Span add(String more) {
    text.append(more);
    return this;
  }
}
