package io.github.tallowmere.waybill;

import java.util.function.Supplier;
import waybill.v1.Kv;

/** What can be written to: a one-shot transaction, or a run of an interactive one. */
public abstract class Writer<T> {
  Writer() {}

  /** Takes what makes the write, so that a run also learns of a failure to make it. */
  abstract T write(Supplier<Kv.TxnRequest.Write.Builder> write);

  private static Kv.TxnRequest.Write.Builder of(Kv.TxnRequest.Write.Kind kind, Bytes key) {
    return Kv.TxnRequest.Write.newBuilder().setKind(kind).setKey(key.data);
  }

  public T put(Bytes key, Bytes value) {
    return write(() -> of(Kv.TxnRequest.Write.Kind.PUT, key).setValue(value.data));
  }

  public T put(String key, String value) {
    return write(() -> of(Kv.TxnRequest.Write.Kind.PUT, Bytes.of(key)).setValue(Bytes.of(value).data));
  }

  public T delete(Bytes key) {
    return write(() -> of(Kv.TxnRequest.Write.Kind.DELETE, key));
  }

  public T delete(String key) {
    return write(() -> of(Kv.TxnRequest.Write.Kind.DELETE, Bytes.of(key)));
  }

  /** Adds to a counter, which is a value in decimal digits, without reading it. An absent key counts as zero. */
  public T add(Bytes key, long delta) {
    return write(() -> of(Kv.TxnRequest.Write.Kind.ADD, key).setDelta(delta));
  }

  public T add(String key, long delta) {
    return write(() -> of(Kv.TxnRequest.Write.Kind.ADD, Bytes.of(key)).setDelta(delta));
  }
}
