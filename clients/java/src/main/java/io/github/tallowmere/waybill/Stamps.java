package io.github.tallowmere.waybill;

import java.util.LinkedHashMap;
import java.util.Map;

/** The stamps that go with the times that {@link Client#now} has given. A time is a plain number, so its stamp is looked up. */
final class Stamps {
  private static final int KEPT = 4096;

  /** In the order in which they were last given or used. */
  private final Map<Long, String> byTime = new LinkedHashMap<>(16, 0.75f, true);

  synchronized void keep(long time, String stamp) {
    byTime.put(time, stamp);
    if (byTime.size() > KEPT) {
      byTime.remove(byTime.keySet().iterator().next());
    }
  }

  synchronized String of(long time) {
    return byTime.getOrDefault(time, "");
  }
}
