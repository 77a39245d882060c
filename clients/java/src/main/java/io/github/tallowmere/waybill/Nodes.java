package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.BatchOuterClass.Call;
import waybill.v1.Kv;

/** Keeps a connection to each endpoint, and says which gets a call. */
final class Nodes {
  /** How long silent nodes have to disagree, once half of the endpoints have named one cluster. */
  private static final long DISSENT_NANOS = 100_000_000;
  private static final String ADVICE = "correct the list, or name the cluster that you mean with Builder.cluster";

  final Duration nodeTimeout;
  private final List<String> endpoints;
  private final Path certsDir;
  private final Hints hints = new Hints();
  private final Map<String, Connection> connections = new ConcurrentHashMap<>();
  private final Map<String, WaybillException> failures = new ConcurrentHashMap<>();
  private final Map<Integer, Connection> byNode = new ConcurrentHashMap<>();
  private final EventLoop sender;
  private volatile String cluster;
  private volatile Connection usual;
  private volatile boolean closed;
  private Long halfSince;

  Nodes(List<String> endpoints, String cluster, Path certsDir, Duration nodeTimeout) {
    this.endpoints = endpoints;
    this.cluster = cluster;
    this.certsDir = certsDir;
    this.nodeTimeout = nodeTimeout;
    tls();
    sender = new NioEventLoopGroup(1, new DefaultThreadFactory("waybill", true)).next();
    endpoints.forEach(address -> sender.execute(() -> connect(address, 0)));
  }

  /** Reads the files anew, so that they can be replaced while the program runs. */
  private Tls tls() {
    return certsDir == null ? null : new Tls(certsDir);
  }

  private void connect(String address, long pausedMillis) {
    if (closed) {
      return;
    }
    Connection connection;
    try {
      connection = new Connection(address, cluster, tls(), sender);
    } catch (RuntimeException unusable) { // The certificates may be being replaced.
      connectLater(address, WaybillException.invalid("cannot connect to " + address + ": " + unusable.getMessage()), pausedMillis);
      return;
    }
    connections.put(address, connection);
    connection.ended.thenAccept(why -> connectLater(address, why, connection.node == 0 ? pausedMillis : 0));
    if (closed) {
      close();
    }
    sender.schedule(() -> {
      if (connection.node == 0) {
        connection.close(WaybillException.noAnswer(address + " is silent"));
      }
    }, nodeTimeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void connectLater(String address, WaybillException why, long pausedMillis) {
    if (closed) {
      return;
    }
    failures.put(address, why);
    long pause = Math.min(2 * pausedMillis + 50, 600);
    sender.schedule(() -> connect(address, pause), pause / 2 + ThreadLocalRandom.current().nextLong(pause), TimeUnit.MILLISECONDS);
  }

  void close() {
    closed = true;
    connections.values().forEach(connection -> connection.close(WaybillException.noAnswer("the client was closed")));
    sender.shutdownGracefully();
  }

  /** Returns the connection to the key's holder, if that is known, and avoids one that has just failed. Either may be null. */
  Connection pick(ByteString key, Connection failed) {
    int holder = key == null || failed != null ? 0 : hints.nodeOf(key);
    Connection known = holder == 0 ? usual : byNode.get(holder);
    if (failed == null && known != null && !known.ended.isDone()) {
      return known;
    }
    List<Connection> usable = usable();
    List<Connection> others = usable.size() == 1 ? usable : usable.stream().filter(c -> c != failed).toList();
    Connection any = others.get(ThreadLocalRandom.current().nextInt(others.size()));
    if (usual == null || !others.contains(usual)) {
      usual = any;
    }
    return failed != null ? any : usable.stream().filter(c -> c.node == holder).findAny().orElse(usual);
  }

  private List<Connection> usable() {
    if (closed) {
      throw WaybillException.invalid("the client is closed");
    }
    List<Connection> greeted = connections.values().stream().filter(c -> c.node != 0 && !c.ended.isDone()).toList();
    if (cluster == null && !greeted.isEmpty()) {
      choose(greeted);
    }
    for (Connection c : greeted) {
      if (c.cluster.equals(cluster)) {
        failures.remove(c.address);
        byNode.put(c.node, c);
      } else {
        c.close(new WaybillException(Code.REFUSED, c.address + " belongs to cluster " + c.cluster + ", not " + cluster));
      }
    }
    List<Connection> usable = greeted.stream().filter(c -> c.cluster.equals(cluster)).toList();
    if (usable.isEmpty()) {
      var all = List.copyOf(failures.values());
      boolean lasts = all.size() == endpoints.size() && all.stream().allMatch(f -> !f.passes());
      String reasons = all.isEmpty() ? "none has answered yet" : String.join("; ", all.stream().limit(3).map(Exception::getMessage).toList());
      throw new WaybillException(lasts ? all.get(0).code() : Code.UNAVAILABLE, "no node can be used: " + reasons);
    }
    return usable;
  }

  /** All that answer must agree, and be half of the list, since the one stray address may be the only one that answers. */
  private synchronized void choose(List<Connection> greeted) {
    if (cluster != null) {
      return;
    }
    Connection first = greeted.get(0);
    for (Connection other : greeted) {
      if (!other.cluster.equals(first.cluster)) {
        throw new WaybillException(Code.REFUSED, "the listed nodes belong to different clusters, "
            + first.address + " to " + first.cluster + " and " + other.address + " to " + other.cluster + ": " + ADVICE);
      }
    }
    if (2 * greeted.size() >= endpoints.size()) {
      halfSince = Objects.requireNonNullElse(halfSince, System.nanoTime());
      if (greeted.size() == endpoints.size() || System.nanoTime() - halfSince > DISSENT_NANOS) {
        cluster = first.cluster;
        return;
      }
    }
    throw WaybillException.unavailable("most of the listed nodes do not answer, and may be another cluster: start them, or " + ADVICE);
  }

  /** Makes a call once, and keeps its hint. */
  Answer send(Connection connection, Call.Builder call, long patience) {
    Answer answer = connection.call(call.setHint(endpoints.size() > 1), patience);
    if (answer.hasHint()) {
      hints.learn(answer.getHint());
    }
    return answer;
  }

  /** Makes a call that changes nothing, as often as it takes. */
  Answer ask(Deadline deadline, ByteString key, Call.Builder call) {
    for (Connection connection = null; ; ) {
      try {
        connection = pick(key, connection);
        long patience = deadline.patience();
        return send(connection, call.setTimeoutMs(Deadline.millis(patience)), patience);
      } catch (WaybillException failure) {
        if (!failure.passes() || !deadline.backOff()) {
          throw failure;
        }
      }
    }
  }

  long now(Deadline deadline) {
    return ask(deadline, null, Call.newBuilder().setNow(Kv.NowRequest.getDefaultInstance())).getTimestamp();
  }

  Outcome status(String id, Deadline deadline) {
    var status = ask(deadline, null, Call.newBuilder().setStatus(Kv.TxnStatusRequest.newBuilder().setId(id))).getStatus();
    return new Outcome(Outcome.State.valueOf(status.getState().name()), status.getTimestamp(), status.getKnownSince());
  }
}
