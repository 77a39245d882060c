package io.github.tallowmere.waybill;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import waybill.v1.BatchOuterClass.Call;
import waybill.v1.Kv;

/**
 * A client for one cluster, which any number of threads may share. Calls fail over between its nodes until their time is up
 * or their thread is interrupted, and then throw a {@link WaybillException}.
 */
public final class Client extends Reader implements AutoCloseable {
  /** Every other copy of a request under the same ID gets these answers too, so they end any doubt. */
  private static final Set<Code> OUTCOMES = Set.of(Code.CONFLICT, Code.CONDITION_FAILED, Code.ID_REUSED, Code.ABORTED);
  /** A node ends a wait so long before its call's time is up. */
  private static final Duration WAIT_MARGIN = Duration.ofSeconds(1);

  private Client(Nodes nodes, Duration timeout) {
    super(nodes, timeout, 0);
  }

  /** Takes the nodes' listen addresses, as HOST:PORT. Without any it takes $WAYBILL_ENDPOINTS, or 127.0.0.1:7400. */
  public static Builder builder(String... endpoints) {
    String list = endpoints.length > 0 ? String.join(",", endpoints) : System.getenv().getOrDefault("WAYBILL_ENDPOINTS", "127.0.0.1:7400");
    return new Builder(Arrays.stream(list.split(",", -1)).map(String::strip).distinct().toList());
  }

  /** A client's settings. */
  public static final class Builder {
    private final List<String> endpoints;
    private String cluster;
    private Path certsDir;
    private Duration timeout = Duration.ofSeconds(30);
    private Duration nodeTimeout = Duration.ofSeconds(5);

    private Builder(List<String> endpoints) {
      if (!endpoints.stream().allMatch(address -> address.matches("[^/]+:\\d+"))) {
        throw WaybillException.invalid("name the listen address of at least one node, as HOST:PORT");
      }
      this.endpoints = endpoints;
    }

    /** Names the only cluster to use. By default it is the one that the endpoints agree on. */
    public Builder cluster(String id) {
      if (id.isEmpty()) {
        throw WaybillException.invalid("a cluster's ID cannot be empty; leave it out for the one that the endpoints agree on");
      }
      cluster = id.toLowerCase(Locale.ROOT);
      return this;
    }

    /** Turns on TLS, with a directory from {@code waybill cert create}. */
    public Builder certsDir(Path dir) {
      certsDir = Objects.requireNonNull(dir);
      return this;
    }

    /** Bounds each call with all its retries, and each page of a scan or a feed. */
    public Builder timeout(Duration limit) {
      timeout = Deadline.checked(limit);
      return this;
    }

    /** Sets how long a node may be silent before its calls go to another, or a fifth of that while another answers. Each later one gets longer. */
    public Builder nodeTimeout(Duration limit) {
      nodeTimeout = Deadline.checked(limit);
      return this;
    }

    /** Returns a client, which connects in the background. */
    public Client build() {
      return new Client(new Nodes(endpoints, cluster, certsDir, nodeTimeout), timeout);
    }
  }

  /** Returns a client with another timeout. It shares this one's connections, so closing either closes both. */
  public Client withTimeout(Duration limit) {
    return new Client(nodes, Deadline.checked(limit));
  }

  /** Reads as of a timestamp, which is nanoseconds since 1970. */
  public Reader asOf(long timestamp) {
    return new Reader(nodes, timeout, checked(timestamp));
  }

  public Reader asOf(Instant time) {
    return asOf(ChronoUnit.NANOS.between(Instant.EPOCH, time));
  }

  /** Streams every version after a cursor or a time, each key's oldest first. Close the stream unless it is read to its end. */
  public Stream<Change> changes(Changes wanted) {
    var feed = new Feed(this, wanted.request);
    return StreamSupport.stream(feed, false).onClose(feed::close);
  }

  /** Returns a key's first version after a time as soon as there is one, or nothing if there is none within the client's timeout. */
  public Optional<Change.Version> waitFor(Bytes key, long after) {
    return waitFor(Kv.WaitRequest.newBuilder().setKey(key.data).setAfter(checked(after)).setStamp(nodes.stamps.of(after)));
  }

  public Optional<Change.Version> waitFor(String key, long after) {
    return waitFor(Bytes.of(key), after);
  }

  private Optional<Change.Version> waitFor(Kv.WaitRequest.Builder request) {
    var deadline = new Deadline(timeout.plus(WAIT_MARGIN), nodes.nodeTimeout);
    do { // A node holds one call for a minute at most.
      var answer = nodes.ask(deadline, request.getKey(), Call.newBuilder().setWait(request), request.getStamp()).getWait();
      if (answer.hasVersion()) {
        return Optional.of(Change.Version.of(request.getKey(), answer.getVersion()));
      }
    } while (deadline.left() > WAIT_MARGIN.toNanos());
    return Optional.empty();
  }

  /** Is {@code waitFor} with a time that may lie before a stop of all nodes, though writes may have been lost there. */
  public Optional<Change.Version> waitForUnproven(Bytes key, long after) {
    return waitFor(Kv.WaitRequest.newBuilder().setKey(key.data).setAfter(checked(after)).setUnproven(true));
  }

  /** Returns the commit's timestamp. */
  public long put(Bytes key, Bytes value) {
    return update(tx -> tx.put(key, value)).timestamp();
  }

  public long put(String key, String value) {
    return put(Bytes.of(key), Bytes.of(value));
  }

  /** Returns the commit's timestamp. */
  public long delete(Bytes key) {
    return update(tx -> tx.delete(key)).timestamp();
  }

  public long delete(String key) {
    return delete(Bytes.of(key));
  }

  /** Runs a serializable transaction. The function runs again after a conflict or a lost node, so it should have no other effects. */
  public <T> Committed<T> update(Function<? super Transaction, ? extends T> function) {
    return Session.run(nodes, deadline(), false, function);
  }

  /** Is {@link #update} for a function that only reads. */
  public <T> Committed<T> view(Function<? super Transaction, ? extends T> function) {
    return Session.run(nodes, deadline(), true, function);
  }

  /** Commits a one-shot transaction. It sends the same request until that is answered, and its ID makes the cluster apply it once. */
  public Txn.Result exec(Txn txn) {
    var request = txn.request().toBuilder();
    boolean ownId = !request.getId().isEmpty();
    if (!ownId) {
      request.setId(UUID.randomUUID().toString());
    }
    Deadline deadline = deadline();
    long began = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    boolean doubt = false;
    String idSpace = "";
    for (Connection connection = null; ; ) {
      try {
        idSpace = doubt ? idSpace : nodes.idSpace(ownId);
        connection = nodes.pick(null, connection, idSpace);
        var done = nodes.await(nodes.send(connection, Call.newBuilder().setTxn(request), deadline), deadline).getTxn();
        var counters = done.getCountersList().stream().map(row -> Long.valueOf(row.getValue().toStringUtf8())).toList();
        return new Txn.Result(done.getId(), done.getTimestamp(), Row.found(done.getGetsList()), counters);
      } catch (WaybillException failure) {
        if (OUTCOMES.contains(failure.code())) {
          throw failure;
        }
        if (failure.leavesDoubt() && !doubt) {
          doubt = true;
          // It may have been waiting its turn, and would otherwise go to the back of the queue.
          request.setLockOwner(Kv.LockOwner.newBuilder().setId(ThreadLocalRandom.current().nextLong() | 1).setSince(began));
        }
        if (!failure.passes() || !deadline.backOff()) {
          throw doubt ? WaybillException.unknownOutcome(request.getId(), failure) : failure;
        }
      }
    }
  }

  /** Returns a timestamp at or above every acknowledged commit. Reads as of it fail with CONFLICT once all nodes have stopped. */
  public long now() {
    var answer = nodes.now(deadline());
    nodes.stamps.keep(answer.getTimestamp(), answer.getStamp());
    return answer.getTimestamp();
  }

  /** Says what became of a transaction. For one of {@link #update}, {@code put} or {@code delete} the answer is final. */
  public Outcome txnStatus(String id) {
    return nodes.status(id, deadline());
  }

  /** Ends the connections, and fails the calls under way. */
  @Override
  public void close() {
    nodes.close();
  }
}
