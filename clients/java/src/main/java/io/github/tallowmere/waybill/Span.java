package io.github.tallowmere.waybill;

import java.util.Arrays;
import waybill.v1.Kv;

/** The keys from {@code from} up to, but not including, {@code to}. An empty end is unbounded. */
public record Span(Bytes from, Bytes to) {
  public static final Span ALL = new Span(Bytes.EMPTY, Bytes.EMPTY);

  public static Span between(String from, String to) {
    return new Span(Bytes.of(from), Bytes.of(to));
  }

  public static Span prefix(String prefix) {
    return prefix(Bytes.of(prefix));
  }

  public static Span prefix(Bytes prefix) {
    byte[] end = prefix.toByteArray();
    for (int last = end.length - 1; last >= 0; last--) {
      if (++end[last] != 0) {
        return new Span(prefix, Bytes.of(Arrays.copyOf(end, last + 1)));
      }
    }
    return new Span(prefix, Bytes.EMPTY);
  }

  Kv.KeySpan message() {
    return Kv.KeySpan.newBuilder().setFrom(from.data).setTo(to.data).build();
  }
}
