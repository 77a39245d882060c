package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.BatchOuterClass.Call;
import waybill.v1.BatchOuterClass.Step;

/** An interactive transaction as one node has it. The node keeps its snapshot and locks, and says when to run again. */
final class Session {
  static final String ENDED = "the transaction has ended: use it only inside its function";

  final Nodes nodes;
  final Deadline deadline;
  final boolean readOnly;
  /** Until the first step, the one that the last session has left, or null. */
  private Connection connection;
  /** That of the first step, or zero if nothing is open at the node. */
  private long id;
  private boolean over;

  private Session(Nodes nodes, Deadline deadline, boolean readOnly, Connection failed) {
    this.nodes = nodes;
    this.deadline = deadline;
    this.readOnly = readOnly;
    connection = failed;
  }

  static <T> Committed<T> run(Nodes nodes, Deadline deadline, boolean readOnly, Function<? super Transaction, ? extends T> function) {
    var session = new Session(nodes, deadline, readOnly, null);
    try {
      while (true) {
        var tx = new Transaction(session);
        try {
          return tx.commit(function.apply(tx));
        } catch (RuntimeException thrown) {
          if (wrapsInterrupt(thrown, new Throwable(), new HashSet<>())) {
            Thread.currentThread().interrupt(); // The function has taken the interrupt, and what it throws may not show that.
            throw thrown;
          }
          if (!tx.again) {
            session = session.moveOn(tx.failure, thrown);
          }
        } finally {
          tx.end();
        }
      }
    } finally {
      session.abandon();
    }
  }

  private static boolean wrapsInterrupt(Throwable thrown, Throwable here, Set<Throwable> seen) {
    return thrown != null && seen.add(thrown) && (isInterrupt(thrown) && hasCallersOf(thrown, here) || wrapsInterrupt(thrown.getCause(), here, seen)
        || Arrays.stream(thrown.getSuppressed()).anyMatch(suppressed -> wrapsInterrupt(suppressed, here, seen)));
  }

  /** Timeouts are an InterruptedIOException too, but of a subclass, or with a message that says so. */
  private static boolean isInterrupt(Throwable thrown) {
    return thrown instanceof InterruptedException
        || thrown.getClass() == InterruptedIOException.class && (thrown.getMessage() == null || thrown.getMessage().matches("(?is).*interrupt.*"));
  }

  /** That tells this thread's exceptions from those of the function's workers. */
  private static boolean hasCallersOf(Throwable thrown, Throwable here) {
    return Collections.indexOfSubList(Arrays.asList(thrown.getStackTrace()), Arrays.stream(here.getStackTrace()).skip(1).toList()) >= 0;
  }

  /** Begins anew at another node, unless that would be in vain. */
  private Session moveOn(WaybillException failure, RuntimeException thrown) {
    if (failure == null || !failure.passes() && failure.code() != Code.ABORTED) {
      throw thrown;
    }
    abandon();
    if (!deadline.backOff()) {
      throw failure.leavesDoubt() ? WaybillException.unavailable(failure.getMessage()) : failure;
    }
    return new Session(nodes, deadline, readOnly, connection);
  }

  Answer step(Step.Builder step, ByteString key) {
    return nodes.await(send(step, key), deadline);
  }

  private synchronized Connection.Sent send(Step.Builder step, ByteString key) {
    if (over) {
      throw WaybillException.invalid(ENDED);
    }
    if (id != 0) {
      return nodes.send(connection, Call.newBuilder().setStep(step.setTransaction(id)), deadline);
    }
    connection = nodes.pick(key, connection, "");
    var first = nodes.send(connection, Call.newBuilder().setStep(step.setReadOnly(readOnly)), deadline);
    id = first.id();
    return first;
  }

  synchronized void abandon() {
    if (id != 0 && !over) {
      connection.send(Call.newBuilder().setStep(Step.newBuilder().setTransaction(id).setAbandon(true)), 0);
    }
    over = true;
  }

  synchronized void committed() {
    over = true;
  }
}
