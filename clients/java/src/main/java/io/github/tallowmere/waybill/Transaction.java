package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.BatchOuterClass.Step;
import waybill.v1.Kv;

/** One run of a transaction's function. It reads one snapshot, and sees its own writes. Threads that share it take turns. */
public final class Transaction extends Writer<Transaction> {
  /**
   * Whatever the function makes of a failure, the run cannot commit after it. Only a failure that is noted here can lead to
   * another run, and a commit notes one only on proof that it has not applied.
   */
  volatile WaybillException failure;
  volatile boolean again;

  private final Session session;
  private final Map<ByteString, List<Kv.TxnRequest.Write>> unsent = new LinkedHashMap<>();
  private final Sums sums = new Sums();
  private final AtomicInteger underWay = new AtomicInteger();
  private ByteString firstWritten;
  private String id = "";
  private volatile boolean ended;

  Transaction(Session session) {
    this.session = session;
  }

  public Optional<Row> get(Bytes key) {
    return call(() -> read(List.of(key), false).get(0));
  }

  public Optional<Row> get(String key) {
    return call(() -> read(List.of(Bytes.of(key)), false).get(0));
  }

  /** Queues for the key, so that transactions that write it take turns instead of running again. */
  public Optional<Row> getForUpdate(Bytes key) {
    return call(() -> read(List.of(key), true).get(0));
  }

  public Optional<Row> getForUpdate(String key) {
    return call(() -> read(List.of(Bytes.of(key)), true).get(0));
  }

  public List<Optional<Row>> getMany(List<Bytes> keys) {
    return call(() -> read(keys, false));
  }

  public List<Optional<Row>> getManyForUpdate(List<Bytes> keys) {
    return call(() -> read(keys, true));
  }

  private List<Optional<Row>> read(List<Bytes> keys, boolean forUpdate) {
    var step = Step.newBuilder().setForUpdate(forUpdate).addAllKeys(keys.stream().map(key -> key.data).toList());
    return keys.isEmpty() ? List.of() : Row.found(step(step, step.getKeys(0)).getRowsList());
  }

  public List<Row> scan(Span span) {
    return call(() -> rows(Scan.of(span)));
  }

  /** A scan that reaches its limit has read only as far as its last row. */
  public List<Row> scan(Scan scan) {
    return call(() -> rows(scan));
  }

  private List<Row> rows(Scan scan) {
    var rows = new ArrayList<Row>();
    for (Kv.ScanRequest next = scan.request; next != null; ) {
      Answer page = step(Step.newBuilder().setScan(next), next.getSpan().getFrom());
      page.getRowsList().forEach(row -> rows.add(Row.of(row)));
      next = Scan.after(next, page);
    }
    return rows;
  }

  /** A row that enters or leaves the result before the commit makes the transaction run again. */
  public List<Row> lookup(Lookup lookup) {
    return call(() -> {
      var rows = new ArrayList<Row>();
      for (Kv.LookupRequest next = lookup.request; next != null; ) {
        Answer page = step(Step.newBuilder().setLookup(next), null);
        page.getLookup().getRowsList().forEach(row -> rows.add(Row.of(row)));
        next = Lookup.after(next, page);
      }
      return rows;
    });
  }

  @Override
  Transaction write(Supplier<Kv.TxnRequest.Write.Builder> make) {
    return call(() -> {
      Kv.TxnRequest.Write write = make.get().build();
      if (session.readOnly || write.getKey().isEmpty()) {
        throw WaybillException.invalid(session.readOnly ? "the transaction is read-only; use update to write" : "a key cannot be empty");
      }
      sums.note(write);
      var ofKey = unsent.computeIfAbsent(write.getKey(), key -> new ArrayList<>(1));
      if (write.getKind() != Kv.TxnRequest.Write.Kind.ADD) {
        ofKey.clear();
      } else if (!ofKey.isEmpty() && canJoin(ofKey.get(ofKey.size() - 1), write.getDelta())) {
        write = write.toBuilder().setDelta(ofKey.remove(ofKey.size() - 1).getDelta() + write.getDelta()).build();
      }
      ofKey.add(write);
      firstWritten = Objects.requireNonNullElse(firstWritten, write.getKey());
      return this;
    });
  }

  private static boolean canJoin(Kv.TxnRequest.Write last, long delta) {
    BigInteger sum = BigInteger.valueOf(last.getDelta()).add(BigInteger.valueOf(delta));
    return last.getKind() == Kv.TxnRequest.Write.Kind.ADD && sum.bitLength() < Long.SIZE;
  }

  /** Goes around all of each call that the function makes, from the checks of its arguments on. */
  private <T> T call(Supplier<T> body) {
    underWay.incrementAndGet();
    try {
      if (ended) {
        throw WaybillException.invalid(Session.ENDED);
      }
      return inTurn(body);
    } finally {
      underWay.decrementAndGet();
    }
  }

  private synchronized <T> T inTurn(Supplier<T> body) {
    if (failure != null) {
      throw failure;
    }
    try {
      return body.get();
    } catch (WaybillException failed) {
      failure = failed;
      throw failed;
    } catch (RuntimeException | Error own) {
      failure = WaybillException.invalid("the transaction cannot commit, since one of its calls was ended by " + own);
      throw own;
    }
  }

  private Answer step(Step.Builder step, ByteString key) {
    if (step.getName().isEmpty()) {
      unsent.values().forEach(step::addAllWrites);
      unsent.clear();
    }
    Answer answer = session.step(step, key);
    again = answer.getAgain();
    if (again) {
      throw new WaybillException(Code.CONFLICT, "what the transaction read has changed, so it will run again");
    }
    id = answer.getTxnId().isEmpty() ? id : answer.getTxnId();
    return answer;
  }

  <T> Committed<T> commit(T value) {
    end();
    if (underWay.get() > 0 || value instanceof Future<?> work && !work.isDone()) {
      throw WaybillException.invalid("the transaction's function returned while some of its work was under way; wait for its threads");
    }
    inTurn(() -> firstWritten != null && id.isEmpty() ? step(Step.newBuilder().setName(firstWritten), firstWritten) : null);
    long timestamp;
    try {
      timestamp = step(Step.newBuilder().setCommit(true), null).getTimestamp();
      session.committed();
    } catch (WaybillException failed) {
      if (firstWritten == null || !failed.leavesDoubt()) {
        failure = failed;
        throw failed;
      }
      session.abandon();
      timestamp = settle(failed);
    }
    return new Committed<>(value, timestamp != 0 ? timestamp : session.nodes.now(session.deadline).getTimestamp());
  }

  /** Asking aborts the run unless it has committed, so the answer is final. */
  private long settle(WaybillException lost) {
    Outcome outcome;
    try {
      outcome = session.nodes.status(id, session.deadline);
    } catch (WaybillException unsettled) {
      throw WaybillException.unknownOutcome(id, unsettled);
    }
    if (outcome.state() == Outcome.State.COMMITTED) {
      return outcome.timestamp();
    }
    if (outcome.state() != Outcome.State.ABORTED) {
      throw WaybillException.unknownOutcome(id, lost);
    }
    failure = WaybillException.unavailable("the transaction did not commit: " + lost.getMessage());
    throw failure;
  }

  void end() {
    ended = true;
  }
}
