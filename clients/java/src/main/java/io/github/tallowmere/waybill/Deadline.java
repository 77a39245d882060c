package io.github.tallowmere.waybill;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** One call's time, over all its tries. An interrupt ends it. */
final class Deadline {
  /** As good as for ever, and far from overflowing. */
  static final Duration LONGEST = Duration.ofDays(36_500);
  /** A try with less time than this would only hide why the earlier ones failed. */
  private static final long SHORTEST_TRY = Duration.ofMillis(50).toNanos();
  /** A follower that has waited out a long outage must still leave a node that is silent. */
  private static final long MOST_GRACE = Duration.ofSeconds(30).toNanos();

  private final long began = System.nanoTime();
  private final long nanos;
  private final long nodeNanos;
  private int failures;

  Deadline(Duration timeout, Duration nodeTimeout) {
    nanos = timeout.toNanos();
    nodeNanos = nodeTimeout.toNanos();
  }

  static Duration checked(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw WaybillException.invalid("a timeout must be above zero");
    }
    return timeout.compareTo(LONGEST) < 0 ? timeout : LONGEST;
  }

  static int millis(long nanos) {
    return (int) Math.min(nanos / 1_000_000 + 1, Integer.MAX_VALUE);
  }

  long left() {
    return Thread.currentThread().isInterrupted() ? 0 : Math.max(nanos - (System.nanoTime() - began), 0);
  }

  /** How long the next try's node may be silent. It grows, so that a call gets through a network that stalls. */
  long patience() {
    return nodeNanos + (failures > 0 ? Math.min(System.nanoTime() - began, MOST_GRACE) : 0);
  }

  /** Says why no time is left. */
  WaybillException ended() {
    return WaybillException.unavailable(Thread.currentThread().isInterrupted() ? "the call was interrupted" : "the call's time is up");
  }

  /** Waits longer after each failure, and reports whether there is time left. */
  boolean backOff() {
    long pause = ThreadLocalRandom.current().nextLong(Math.min(1L << Math.min(++failures, 8), 250) * 1_000_000);
    boolean last = left() < pause + Math.min(SHORTEST_TRY, nanos / 10);
    LockSupport.parkNanos(last ? left() : pause);
    return !last && left() > 0;
  }
}
