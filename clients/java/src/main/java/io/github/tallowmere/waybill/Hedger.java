package io.github.tallowmere.waybill;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import waybill.v1.BatchOuterClass.Call;

/** A read that is late also goes to another node, and takes the first answer. */
final class Hedger {
  /** A read is late after three times the median, but not before its node has had time to hedge it itself. */
  private static final long SOONEST_NANOS = 5_000_000;
  private static final int FACTOR = 3;
  /** A hedge costs a token, and one that comes first earns more than that. So hedges stop where they do not help. */
  private static final double TOKENS = 32;
  private static final double REFUND = 1.5;
  private static final double PER_NANO = 4e-9;

  /** Gives another connection than one, or null. */
  private final UnaryOperator<Connection> other;
  /** Threads share these without a lock, since a lost update costs nothing. */
  private volatile long median = SOONEST_NANOS / FACTOR;
  private volatile long moved = System.nanoTime();
  private double tokens = TOKENS;
  private long filled = System.nanoTime();

  Hedger(UnaryOperator<Connection> other) {
    this.other = other;
  }

  /** Returns once a read that has been sent has ended, or been hedged. A hedge's answer then stands in for its own. */
  void watch(Connection.Sent sent, Call.Builder call, Deadline deadline) {
    long began = System.nanoTime();
    Connection slow = sent.connection();
    for (long pause = Math.max(SOONEST_NANOS, FACTOR * median); isLate(sent, Math.min(pause, deadline.left())) && deadline.left() > 0; pause *= 2) {
      Connection next = other.apply(slow);
      // A node that has already been outrun is the slow one for sure.
      if (next != null && (slow.outrun() && !next.outrun() || spend())) {
        race(sent, next.send(call.clone().setHedge(true), deadline.patience()));
        break;
      }
    }
    note(began);
  }

  private static boolean isLate(Connection.Sent sent, long nanos) {
    try {
      sent.answer().get(nanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException late) {
      return true;
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException lost) {
      // Whoever awaits the answer reports it.
    }
    return false;
  }

  /** Only the first copy's errors count. */
  private void race(Connection.Sent first, Connection.Sent hedge) {
    hedge.answer().thenAccept(answer -> {
      if (!answer.hasError() && !first.answer().isDone()) {
        earn();
        first.connection().noteOutrun(first);
        first.answer().complete(answer);
      }
    });
  }

  private synchronized boolean spend() {
    long now = System.nanoTime();
    tokens = Math.min(tokens + (now - filled) * PER_NANO, TOKENS);
    filled = now;
    if (tokens < 1) {
      return false;
    }
    tokens--;
    return true;
  }

  private synchronized void earn() {
    tokens = Math.min(tokens + REFUND, TOKENS);
  }

  /** One answer counts in each round trip, and by a fixed step, so a freeze moves the median only once. */
  private void note(long began) {
    if (began - moved >= 0) {
      moved = System.nanoTime();
      median = Math.max(median + (moved - began > median ? median : -median) / 16, SOONEST_NANOS / FACTOR);
    }
  }
}
