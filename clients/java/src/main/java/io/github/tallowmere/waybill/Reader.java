package io.github.tallowmere.waybill;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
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

  Reader(Nodes nodes, Duration timeout, long asOf) {
    this.nodes = nodes;
    this.timeout = timeout;
    this.asOf = asOf;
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

  /** Returns the key's row, or nothing if it is absent. */
  public final Optional<Row> get(Bytes key) {
    return get(key, Kv.GetRequest.newBuilder().setKey(key.data)).get(0);
  }

  public final Optional<Row> get(String key) {
    return get(Bytes.of(key));
  }

  private List<Optional<Row>> get(Bytes first, Kv.GetRequest.Builder request) {
    return Row.found(nodes.ask(deadline(), first.data, Call.newBuilder().setGet(request.setAsOf(asOf))).getRowsList());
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

      @Override
      List<Row> nextBatch() {
        if (next == null) {
          return null;
        }
        Answer page = nodes.ask(deadline(), next.getSpan().getFrom(),
            Call.newBuilder().setScan(next.toBuilder().setAsOf(at).setOfPresent(asOf == 0)));
        next = Scan.after(next, page);
        at = page.getTimestamp();
        return page.getRowsList().stream().map(Row::of).toList();
      }
    }, false);
  }

  /** Counts a span's rows on the nodes. */
  public final long count(Span span) {
    return nodes.ask(deadline(), null, Call.newBuilder().setCount(Kv.CountRequest.newBuilder().setSpan(span.message()).setAsOf(asOf))).getCount();
  }

  /** Returns where a span's changes go on after its resolved time. Scan as of that time afterwards, and not before. */
  public final Change.ResumePoint cursor(Span span) {
    Answer answer = nodes.ask(deadline(), null, Call.newBuilder().setCursor(CursorRequest.newBuilder().setSpan(span.message()).setAsOf(asOf)));
    return new Change.ResumePoint(answer.getCursor(), answer.getTimestamp());
  }
}
