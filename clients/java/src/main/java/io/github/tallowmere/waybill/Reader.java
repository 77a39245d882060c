package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.BatchOuterClass.Call;
import waybill.v1.BatchOuterClass.CursorRequest;
import waybill.v1.Kv;

/** Reads the present, or the past of {@link Client#asOf}. Any number of threads may share it. */
public class Reader {
  final Nodes nodes;
  final Duration timeout;
  private final long asOf;
  /** That of its time or else of its first answer, so that all its reads are of one history. */
  private final AtomicReference<String> stamp;

  Reader(Nodes nodes, Duration timeout, long asOf) {
    this.nodes = nodes;
    this.timeout = timeout;
    this.asOf = asOf;
    stamp = new AtomicReference<>(nodes.stamps.of(asOf));
  }

  /** Refuses zero, which a node would take for the present. */
  static long checked(long timestamp) {
    if (timestamp <= 0) {
      throw WaybillException.invalid("a time must lie after 1970");
    }
    return timestamp;
  }

  final Deadline deadline() {
    return new Deadline(timeout, nodes.nodeTimeout);
  }

  /** Each read of the present is a snapshot of its own. */
  private AtomicReference<String> snapshot() {
    return asOf == 0 ? new AtomicReference<>("") : stamp;
  }

  /** Makes a call with a snapshot's stamp, or gives the snapshot the answer's. */
  private Answer ask(AtomicReference<String> snapshot, ByteString key, Function<String, Call.Builder> call) {
    while (true) {
      String sent = snapshot.get();
      Answer answer = nodes.ask(deadline(), key, call.apply(sent), sent);
      // Another thread's first answer may have come from another run.
      if (!sent.isEmpty() || snapshot.updateAndGet(s -> s.isEmpty() ? answer.getStamp() : s).equals(answer.getStamp())) {
        return answer;
      }
    }
  }

  /** Returns the key's row, or nothing if it is absent. */
  public final Optional<Row> get(Bytes key) {
    return get(key, Kv.GetRequest.newBuilder().setKey(key.data)).get(0);
  }

  public final Optional<Row> get(String key) {
    return get(Bytes.of(key));
  }

  private List<Optional<Row>> get(Bytes first, Kv.GetRequest.Builder request) {
    return Row.found(ask(snapshot(), first.data, s -> Call.newBuilder().setGet(request.setAsOf(asOf).setStamp(s))).getRowsList());
  }

  /** Reads up to 10,000 keys from one snapshot. */
  public final List<Optional<Row>> getMany(List<Bytes> keys) {
    return keys.isEmpty() ? List.of() : get(keys.get(0), Kv.GetRequest.newBuilder().addAllKeys(keys.stream().map(k -> k.data).toList()));
  }

  public final Stream<Row> scan(Span span) {
    return scan(Scan.of(span));
  }

  /** Streams the rows of one snapshot. No node keeps anything between two pages, so the stream needs no closing. */
  public final Stream<Row> scan(Scan scan) {
    return StreamSupport.stream(new Batches<Row>() {
      private Kv.ScanRequest next = scan.request;
      private long at = asOf;
      private final AtomicReference<String> snapshot = snapshot();

      @Override
      List<Row> nextBatch() {
        if (next == null) {
          return null;
        }
        Answer page = ask(snapshot, next.getSpan().getFrom(),
            s -> Call.newBuilder().setScan(next.toBuilder().setAsOf(at).setStamp(s).setOfPresent(asOf == 0)));
        next = Scan.after(next, page);
        at = page.getTimestamp();
        return page.getRowsList().stream().map(Row::of).toList();
      }
    }, false);
  }

  /** Streams the rows that an index finds in one snapshot, in its order. */
  public final Stream<Row> lookup(Lookup lookup) {
    return StreamSupport.stream(new Batches<Row>() {
      private Kv.LookupRequest next = lookup.request;
      private long at = asOf;
      private final AtomicReference<String> snapshot = snapshot();

      @Override
      List<Row> nextBatch() {
        if (next == null) {
          return null;
        }
        Answer page = ask(snapshot, null, s -> Call.newBuilder().setLookup(next.toBuilder().setAsOf(at).setStamp(s)));
        next = Lookup.after(next, page);
        at = page.getLookup().getReadTimestamp();
        return page.getLookup().getRowsList().stream().map(Row::of).toList();
      }
    }, false);
  }

  /** Counts a span's rows on the nodes. */
  public final long count(Span span) {
    var request = Kv.CountRequest.newBuilder().setSpan(span.message()).setAsOf(asOf);
    return ask(snapshot(), null, s -> Call.newBuilder().setCount(request.setStamp(s))).getCount();
  }

  /** Checksums a span's keys and values. */
  public final Fingerprint fingerprint(Span span) {
    var request = Kv.CountRequest.newBuilder().setSpan(span.message()).setAsOf(asOf);
    var sum = ask(snapshot(), null, s -> Call.newBuilder().setFingerprint(request.setStamp(s))).getFingerprint();
    return new Fingerprint(sum.getRows(), sum.getFingerprint());
  }

  /** Streams a key's kept versions, deletions included, newest first. */
  public final Stream<Change.Version> history(Bytes key) {
    return StreamSupport.stream(new Batches<Change.Version>() {
      private Kv.HistoryRequest.Builder next = Kv.HistoryRequest.newBuilder().setKey(key.data).setAsOf(asOf);
      private final AtomicReference<String> snapshot = snapshot();

      @Override
      List<Change.Version> nextBatch() {
        if (next == null) {
          return null;
        }
        var page = ask(snapshot, key.data, s -> Call.newBuilder().setHistory(next.setStamp(s))).getHistory();
        next = page.getNext() == 0 ? null : next.setAsOf(page.getReadTimestamp()).setAfter(page.getNext());
        return page.getVersionsList().stream().map(v -> Change.Version.of(key.data, v)).toList();
      }
    }, false);
  }

  public final Stream<Change.Version> history(String key) {
    return history(Bytes.of(key));
  }

  /** Returns where a span's changes go on after its resolved time. Scan as of that time afterwards, and not before. */
  public final Change.ResumePoint cursor(Span span) {
    return cursor(span.message());
  }

  final Change.ResumePoint cursor(Kv.KeySpan span) {
    var request = CursorRequest.newBuilder().setSpan(span).setAsOf(asOf);
    Answer answer = ask(snapshot(), null, s -> Call.newBuilder().setCursor(request.setStamp(s)));
    return new Change.ResumePoint(answer.getCursor(), answer.getTimestamp());
  }
}
