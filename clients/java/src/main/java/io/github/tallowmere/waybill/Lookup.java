package io.github.tallowmere.waybill;

import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.Kv;

/**
 * The rows that an index finds, such as {@code Lookup.where("by-depot", "Oslo").atLeast(10).limit(5)}. It never changes.
 * A value is a String, a Number or a Boolean. False sorts before true, those before numbers, and those before strings.
 * A Double from 2^53 on stands for several whole numbers, as does a Float from 2^24 on, so those are refused.
 */
public final class Lookup {
  final Kv.LookupRequest request;

  private Lookup(Kv.LookupRequest.Builder request) {
    this.request = request.build();
  }

  /** Finds the rows whose first fields in an index equal some values. */
  public static Lookup where(String index, Object... equals) {
    var request = Kv.LookupRequest.newBuilder().setIndex(index);
    for (Object value : equals) {
      request.addEquals(json(value));
    }
    return new Lookup(request);
  }

  /** Keeps the rows whose next field is at least a value. */
  public Lookup atLeast(Object value) {
    return new Lookup(request.toBuilder().setAtLeast(json(value)));
  }

  /** Keeps the rows whose next field is below a value. */
  public Lookup below(Object value) {
    return new Lookup(request.toBuilder().setBelow(json(value)));
  }

  public Lookup limit(int rows) {
    if (rows < 1) {
      throw WaybillException.invalid("a limit must be from 1 up");
    }
    return new Lookup(request.toBuilder().setLimit(rows));
  }

  public Lookup reverse() {
    return new Lookup(request.toBuilder().setReverse(true));
  }

  private static String json(Object value) {
    if (value instanceof Double d && Math.abs(d) >= 0x1p53 || value instanceof Float f && Math.abs(f) >= 0x1p24f) {
      throw WaybillException.invalid(value + " stands for several whole numbers, so look up a Long or a BigDecimal");
    }
    if (value instanceof Number || value instanceof Boolean) {
      return value.toString();
    }
    if (!(value instanceof String text)) {
      throw WaybillException.invalid("an index has only strings, numbers and booleans, so it cannot look up " + value);
    }
    var quoted = new StringBuilder("\"");
    Bytes.of(text); // It refuses what is no Unicode.
    text.chars().forEach(c -> quoted.append(c < ' ' || c == '"' || c == '\\' ? String.format("\\u%04x", c) : (char) c));
    return quoted.append('"').toString();
  }

  /** Returns the request for what comes after a page, or null at the end. */
  static Kv.LookupRequest after(Kv.LookupRequest request, Answer answer) {
    if (!answer.hasLookup()) {
      throw new WaybillException(Code.REFUSED, "the node's release has no indexes");
    }
    Kv.LookupResponse page = answer.getLookup();
    if (page.getNext().isEmpty() || request.getLimit() > 0 && request.getLimit() == page.getRowsCount()) {
      return null;
    }
    return request.toBuilder().setAfter(page.getNext()).setLimit(Math.max(request.getLimit() - page.getRowsCount(), 0)).build();
  }
}
