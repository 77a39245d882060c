package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import java.util.concurrent.ConcurrentSkipListMap;
import waybill.v1.BatchOuterClass.Hint;

/** The spans whose holders are known. A wrong one costs only time. */
final class Hints {
  private static final int MOST = 100_000;

  private final ConcurrentSkipListMap<Bytes, Hint> byStart = new ConcurrentSkipListMap<>();

  void learn(Hint hint) {
    var start = new Bytes(hint.getSpan().getFrom());
    var end = new Bytes(hint.getSpan().getTo());
    if (byStart.size() >= MOST) {
      byStart.clear();
    }
    (end.compareTo(start) > 0 ? byStart.subMap(start, false, end, false) : byStart.tailMap(start, false)).clear();
    byStart.put(start, hint);
  }

  /** Returns the number of the key's holder, or zero. */
  int nodeOf(ByteString key) {
    var wanted = new Bytes(key);
    var before = byStart.floorEntry(wanted);
    if (before == null) {
      return 0;
    }
    ByteString end = before.getValue().getSpan().getTo();
    return end.isEmpty() || wanted.compareTo(new Bytes(end)) < 0 ? before.getValue().getNode() : 0;
  }
}
