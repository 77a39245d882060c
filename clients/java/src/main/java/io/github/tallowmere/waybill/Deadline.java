package io.github.tallowmere.waybill;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** One call's time, over all its tries. An interrupt ends it. */
final class Deadline {
  /** As good as for ever, and far from overflowing. */
  static final Duration LONGEST = Duration.ofDays(36_500);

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

  /** How long the next try may take. It grows, so that a call that needs long gets through in the end. */
  long patience() {
    return Math.min(nodeNanos + System.nanoTime() - began, left());
  }

  /** Waits longer after each failure, and reports whether there is time left. */
  boolean backOff() {
    long most = Math.min(1L << Math.min(++failures, 8), 250) * 1_000_000;
    LockSupport.parkNanos(Math.min(ThreadLocalRandom.current().nextLong(most), left()));
    return left() > 0;
  }
}
