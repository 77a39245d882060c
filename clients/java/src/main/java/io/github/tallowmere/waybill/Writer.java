package io.github.tallowmere.waybill;

import waybill.v1.Kv;

/** What can be written to: a one-shot transaction, or a run of an interactive one. */
public abstract class Writer<T> {
  Writer() {}

  abstract T write(Kv.TxnRequest.Write.Builder write);

  public T put(Bytes key, Bytes value) {
    return write(Kv.TxnRequest.Write.newBuilder().setKey(key.data).setValue(value.data));
  }

  public T put(String key, String value) {
    return put(Bytes.of(key), Bytes.of(value));
  }

  public T delete(Bytes key) {
    return write(Kv.TxnRequest.Write.newBuilder().setKind(Kv.TxnRequest.Write.Kind.DELETE).setKey(key.data));
  }

  public T delete(String key) {
    return delete(Bytes.of(key));
  }

  /** Adds to a counter, which is a value in decimal digits, without reading it. An absent key counts as zero. */
  public T add(Bytes key, long delta) {
    return write(Kv.TxnRequest.Write.newBuilder().setKind(Kv.TxnRequest.Write.Kind.ADD).setKey(key.data).setDelta(delta));
  }

  public T add(String key, long delta) {
    return add(Bytes.of(key), delta);
  }
}
