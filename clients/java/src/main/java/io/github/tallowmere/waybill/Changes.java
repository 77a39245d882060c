package io.github.tallowmere.waybill;

import waybill.v1.Kv;

/** Which changes to read, such as {@code Changes.of(span).after(cursor).follow()}. It never changes. */
public final class Changes {
  final Kv.ChangesRequest request;

  private Changes(Kv.ChangesRequest.Builder request) {
    this.request = request.build();
  }

  public static Changes of(Span span) {
    return new Changes(Kv.ChangesRequest.newBuilder().setSpan(span.message()));
  }

  /** Goes on exactly after a cursor of the same span and part. */
  public Changes after(String cursor) {
    if (cursor.isEmpty()) {
      throw WaybillException.invalid("a cursor cannot be empty");
    }
    return new Changes(request.toBuilder().setCursor(cursor));
  }

  /** Starts after a time, in place of a cursor. A follower needs neither, and then starts at the present. */
  public Changes since(long timestamp) {
    return new Changes(request.toBuilder().setSince(Reader.checked(timestamp)));
  }

  /** Lets {@link #since} lie before a stop of all nodes, though only a cursor shows whether writes were lost there. */
  public Changes unproven() {
    return new Changes(request.toBuilder().setUnproven(true));
  }

  /** Ends with a time, in place of the present. */
  public Changes until(long timestamp) {
    return new Changes(request.toBuilder().setUntil(Reader.checked(timestamp)));
  }

  /** Goes on without end. */
  public Changes follow() {
    return new Changes(request.toBuilder().setFollow(true));
  }

  /** Gives only the keys of one of several consumers, counted from 1. */
  public Changes part(int part, int parts) {
    return new Changes(request.toBuilder().setPart(part).setParts(parts));
  }
}
