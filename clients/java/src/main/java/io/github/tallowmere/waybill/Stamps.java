package io.github.tallowmere.waybill;

import java.util.LinkedHashMap;
import java.util.Map;

/** The stamps that go with the times that {@link Client#now} has given. A time is a plain number, so its stamp is looked up. */
final class Stamps {
  static final int RECENT = 1024;

  private record Period(long first, long last) {
    Period with(Period other) {
      return new Period(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  private final Map<Long, String> recent = new LinkedHashMap<>();
  /** For each stamp, a period that holds all its times that are no longer recent. */
  private final Map<String, Period> earlier = new LinkedHashMap<>();

  synchronized void keep(long time, String stamp) {
    if (!stamp.isEmpty()) {
      recent.put(time, stamp);
    }
    if (recent.size() > RECENT) {
      long oldest = recent.keySet().iterator().next();
      earlier.merge(recent.remove(oldest), new Period(oldest, oldest), Period::with);
    }
  }

  synchronized String of(long time) {
    String stamp = recent.get(time);
    return stamp != null ? stamp : earlier.entrySet().stream().filter(e -> e.getValue().first <= time && time <= e.getValue().last)
        .map(Map.Entry::getKey).findFirst().orElse("");
  }
}
