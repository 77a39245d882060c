package io.github.tallowmere.waybill;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import waybill.v1.Kv;

/** A one-shot transaction, for {@link Client#exec}. Its writes apply only if every condition holds. */
public final class Txn extends Writer<Txn> {
  /** What it did: its gets as they were just before, and the new value of each add. */
  public record Result(String id, long timestamp, List<Optional<Row>> gets, List<Long> counters) {}

  private final Kv.TxnRequest.Builder request = Kv.TxnRequest.newBuilder();

  synchronized Kv.TxnRequest request() {
    return request.build();
  }

  /** Gives it an ID of your own. A repeat under the same ID returns the first outcome. */
  public synchronized Txn id(String id) {
    if (id.isEmpty()) {
      throw WaybillException.invalid("a transaction ID cannot be empty; leave it out for a random one");
    }
    request.setIdBytes(Bytes.of(id).data);
    return this;
  }

  public synchronized Txn ifEquals(Bytes key, Bytes value) {
    request.addConditionsBuilder().setKey(key.data).setValue(value.data);
    return this;
  }

  public Txn ifEquals(String key, String value) {
    return ifEquals(Bytes.of(key), Bytes.of(value));
  }

  public synchronized Txn ifAbsent(Bytes key) {
    request.addConditionsBuilder().setKey(key.data).setAbsent(true);
    return this;
  }

  public Txn ifAbsent(String key) {
    return ifAbsent(Bytes.of(key));
  }

  public synchronized Txn get(Bytes key) {
    request.addGets(key.data);
    return this;
  }

  public Txn get(String key) {
    return get(Bytes.of(key));
  }

  @Override
  synchronized Txn write(Supplier<Kv.TxnRequest.Write.Builder> write) {
    request.addWrites(write.get());
    return this;
  }
}
