package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import java.util.function.Function;
import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.BatchOuterClass.Call;
import waybill.v1.BatchOuterClass.Step;

/** An interactive transaction as one node has it. The node keeps its snapshot and locks, and says when to run again. */
final class Session {
  final Nodes nodes;
  final Deadline deadline;
  final boolean readOnly;
  private Connection connection;
  /** That of the first step, or zero if nothing is open at the node. */
  private long id;

  Session(Nodes nodes, Deadline deadline, boolean readOnly) {
    this.nodes = nodes;
    this.deadline = deadline;
    this.readOnly = readOnly;
  }

  <T> Committed<T> run(Function<? super Transaction, ? extends T> function) {
    try {
      while (true) {
        var tx = new Transaction(this);
        try {
          T value = function.apply(tx);
          return new Committed<>(value, tx.commit());
        } catch (RuntimeException thrown) {
          if (!tx.again) {
            moveOn(tx.failure, thrown);
          }
        } finally {
          tx.end();
        }
      }
    } finally {
      abandon();
    }
  }

  /** Makes ready to begin anew at another node, unless that would be in vain. */
  private void moveOn(WaybillException failure, RuntimeException thrown) {
    if (failure == null || !failure.passes() && failure.code() != Code.ABORTED) {
      throw thrown;
    }
    abandon();
    if (!deadline.backOff()) {
      throw failure.leavesDoubt() ? WaybillException.unavailable(failure.getMessage()) : failure;
    }
  }

  Answer step(Step.Builder step, ByteString key) {
    var call = Call.newBuilder();
    if (id != 0) {
      return nodes.send(connection, call.setStep(step.setTransaction(id)), deadline.patience());
    }
    connection = nodes.pick(key, connection);
    try {
      return nodes.send(connection, call.setStep(step.setReadOnly(readOnly)).setTimeoutMs(Deadline.millis(deadline.left())), deadline.patience());
    } finally {
      id = call.getId();
    }
  }

  void abandon() {
    if (id != 0) {
      connection.send(Call.newBuilder().setStep(Step.newBuilder().setTransaction(id).setAbandon(true)), null);
    }
    id = 0;
  }

  void committed() {
    id = 0;
  }
}
