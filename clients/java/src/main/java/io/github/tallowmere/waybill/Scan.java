package io.github.tallowmere.waybill;

import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.Kv;

/** A scan with options, such as {@code Scan.of(span).reverse().limit(5)}. It never changes. */
public final class Scan {
  final Kv.ScanRequest request;

  private Scan(Kv.ScanRequest.Builder request) {
    this.request = request.build();
  }

  public static Scan of(Span span) {
    return new Scan(Kv.ScanRequest.newBuilder().setSpan(span.message()));
  }

  public Scan limit(int rows) {
    if (rows < 1) {
      throw WaybillException.invalid("a limit must be from 1 up");
    }
    return new Scan(request.toBuilder().setLimit(rows));
  }

  public Scan reverse() {
    return new Scan(request.toBuilder().setReverse(true));
  }

  /** Returns the request for what comes after a page, or null at the end. */
  static Kv.ScanRequest after(Kv.ScanRequest request, Answer page) {
    if (!page.hasRest()) {
      return null;
    }
    return request.toBuilder().setSpan(page.getRest()).setLimit(Math.max(request.getLimit() - page.getRowsCount(), 0)).build();
  }
}
