package io.github.tallowmere.waybill;

import java.util.List;
import java.util.Optional;
import waybill.v1.Kv;

/** A key and its value. The timestamp is that of the commit that wrote it, or zero for a transaction's own write. */
public record Row(Bytes key, Bytes value, long timestamp) {
  static Row of(Kv.KeyValue row) {
    return new Row(new Bytes(row.getKey()), new Bytes(row.getValue()), row.getTimestamp());
  }

  static List<Optional<Row>> found(List<Kv.KeyValue> rows) {
    return rows.stream().map(row -> row.getAbsent() ? Optional.<Row>empty() : Optional.of(of(row))).toList();
  }
}
