package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.BatchOuterClass.Step;
import waybill.v1.Kv;

/** One run of a transaction's function. It reads one snapshot, and sees its own writes. */
public final class Transaction extends Writer<Transaction> {
  /** Whatever the function makes of a failure, the run cannot commit after it. */
  WaybillException failure;
  boolean again;

  private final Session session;
  private final List<Kv.TxnRequest.Write> unsent = new ArrayList<>();
  private ByteString firstWritten;
  private String id = "";
  private boolean ended;

  Transaction(Session session) {
    this.session = session;
  }

  public Optional<Row> get(Bytes key) {
    return getMany(List.of(key)).get(0);
  }

  public Optional<Row> get(String key) {
    return get(Bytes.of(key));
  }

  /** Queues for the key, so that transactions that write it take turns instead of running again. */
  public Optional<Row> getForUpdate(Bytes key) {
    return getManyForUpdate(List.of(key)).get(0);
  }

  public Optional<Row> getForUpdate(String key) {
    return getForUpdate(Bytes.of(key));
  }

  public List<Optional<Row>> getMany(List<Bytes> keys) {
    return read(keys, false);
  }

  public List<Optional<Row>> getManyForUpdate(List<Bytes> keys) {
    return read(keys, true);
  }

  private List<Optional<Row>> read(List<Bytes> keys, boolean forUpdate) {
    var step = Step.newBuilder().setForUpdate(forUpdate).addAllKeys(keys.stream().map(key -> key.data).toList());
    return keys.isEmpty() ? List.of() : Row.found(step(step, step.getKeys(0)).getRowsList());
  }

  public List<Row> scan(Span span) {
    return scan(Scan.of(span));
  }

  /** A scan that reaches its limit has read only as far as its last row. */
  public synchronized List<Row> scan(Scan scan) {
    var rows = new ArrayList<Row>();
    for (Kv.ScanRequest next = scan.request; next != null; ) {
      Answer page = step(Step.newBuilder().setScan(next), next.getSpan().getFrom());
      page.getRowsList().forEach(row -> rows.add(Row.of(row)));
      next = Scan.after(next, page);
    }
    return rows;
  }

  @Override
  synchronized Transaction write(Kv.TxnRequest.Write.Builder write) {
    check();
    if (session.readOnly || write.getKey().isEmpty()) {
      failure = WaybillException.invalid(session.readOnly ? "the transaction is read-only; use update to write" : "a key cannot be empty");
      throw failure;
    }
    unsent.add(write.build());
    firstWritten = Objects.requireNonNullElse(firstWritten, write.getKey());
    return this;
  }

  private void check() {
    if (ended) {
      throw WaybillException.invalid("the transaction has ended: use it only inside its function");
    }
    if (failure != null) {
      throw failure;
    }
  }

  private synchronized Answer step(Step.Builder step, ByteString key) {
    check();
    if (step.getName().isEmpty()) {
      step.addAllWrites(unsent);
      unsent.clear();
    }
    try {
      Answer answer = session.step(step, key);
      again = answer.getAgain();
      if (again) {
        throw new WaybillException(Code.CONFLICT, "what the transaction read has changed, so it will run again");
      }
      id = answer.getTxnId().isEmpty() ? id : answer.getTxnId();
      return answer;
    } catch (WaybillException failed) {
      failure = failed;
      throw failed;
    }
  }

  synchronized long commit() {
    check();
    if (firstWritten != null && id.isEmpty()) {
      step(Step.newBuilder().setName(firstWritten), firstWritten);
    }
    long timestamp;
    try {
      timestamp = step(Step.newBuilder().setCommit(true), null).getTimestamp();
    } catch (WaybillException lost) {
      if (firstWritten == null || !lost.leavesDoubt()) {
        throw lost;
      }
      session.abandon();
      return settle(lost);
    } finally {
      ended = true;
    }
    session.committed();
    return timestamp != 0 ? timestamp : session.nodes.now(session.deadline);
  }

  /** Asking aborts the run unless it has committed, so the answer is final. */
  private long settle(WaybillException lost) {
    failure = null; // Nothing runs again while the outcome is unknown.
    Outcome outcome;
    try {
      outcome = session.nodes.status(id, session.deadline);
    } catch (WaybillException unsettled) {
      throw WaybillException.unknownOutcome(id, unsettled);
    }
    if (outcome.state() == Outcome.State.COMMITTED) {
      return outcome.timestamp();
    }
    failure = WaybillException.unavailable("the transaction did not commit: " + lost.getMessage());
    throw failure;
  }

  synchronized void end() {
    ended = true;
  }
}
