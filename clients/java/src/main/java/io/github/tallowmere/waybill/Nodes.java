package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
  private static final String OTHER_IDS = "the certificate has gained or lost its prefixes, or changed its name, "
      + "so own transaction IDs would name other transactions; make a new client";
  /** Starts each ID that a node has made, which means the same under any certificate. */
  private static final String GENERATED = "wbtx";
  private static final long TICK_NANOS = 100_000_000;

  final Duration nodeTimeout;
  final Stamps stamps = new Stamps();
  private final List<Endpoint> endpoints;
  private final Hints hints = new Hints();
  private final Hedger hedger = new Hedger(this::other);
  private final Map<Integer, Connection> byNode = new ConcurrentHashMap<>();
  /** For each cluster, the most stores that any node has said to be given up. */
  private final Map<String, Integer> givenUp = new ConcurrentHashMap<>();
  private final EventLoop sender;
  private volatile String cluster;
  private volatile String firstIdSpace = "";
  private volatile Connection usual;
  private volatile boolean closed;
  private Long halfSince;

  Nodes(List<String> addresses, String cluster, Path certsDir, Duration nodeTimeout) {
    endpoints = addresses.stream().map(address -> new Endpoint(address, certsDir)).toList();
    this.cluster = cluster;
    this.nodeTimeout = nodeTimeout;
    if (certsDir != null) {
      new Tls(certsDir); // Wrong files fail the client at once.
    }
    sender = new NioEventLoopGroup(1, new DefaultThreadFactory("waybill", true)).next();
    sender.scheduleWithFixedDelay(this::tend, 0, TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  private List<Connection> connections() {
    return endpoints.stream().flatMap(endpoint -> endpoint.connections.stream()).toList();
  }

  private void tend() {
    if (!closed) {
      List<Connection> fit = connections().stream().filter(c -> c.fit() && c.cluster.equals(cluster)).toList();
      boolean oneSpeaks = fit.stream().anyMatch(Connection::speaks);
      connections().forEach(c -> c.judge(TICK_NANOS, nodeTimeout.toNanos(), !fit.isEmpty(), oneSpeaks));
      endpoints.forEach(endpoint -> endpoint.tend(cluster, sender, this::leaveLostNodes));
    }
    if (closed) {
      close();
    }
  }

  /** Each recovery gives more stores up, and those may still serve an earlier history. */
  private void leaveLostNodes(Connection greeted) {
    int most = givenUp.merge(greeted.cluster, greeted.givenUp, Math::max);
    connections().stream().filter(c -> c.cluster.equals(greeted.cluster) && c.givenUp < most)
        .forEach(c -> c.close(WaybillException.noAnswer(c.address + " has missed a recovery that this client has seen")));
  }

  void close() {
    closed = true;
    connections().forEach(connection -> connection.close(WaybillException.noAnswer("the client was closed")));
    sender.shutdownGracefully();
  }

  /**
   * Returns the connection to the key's holder, unless another is in better standing, and avoids one that has just failed.
   * Either may be null. An empty idSpace allows any.
   */
  Connection pick(ByteString key, Connection failed, String idSpace) {
    return pick(key, failed, idSpace, "");
  }

  /** Picks for a call with a stamp, which may be empty. A node that is yet to be upgraded would ignore it. */
  Connection pick(ByteString key, Connection failed, String idSpace, String stamp) {
    int holder = key == null || failed != null ? 0 : hints.nodeOf(key);
    Connection known = holder == 0 ? usual : byNode.get(holder);
    if (failed == null && known != null && known.trusted() && !known.beat.getRetired() && serves(known, idSpace)
        && (known.checksStamps || stamp.isEmpty())) {
      return known;
    }
    var usable = new ArrayList<>(usable().stream().filter(c -> serves(c, idSpace)).toList());
    if (usable.isEmpty()) {
      throw new WaybillException(Code.REFUSED, OTHER_IDS);
    }
    if (usable.removeIf(c -> !c.checksStamps && !stamp.isEmpty()) && usable.isEmpty()) {
      throw WaybillException.unavailable("only nodes that are yet to be upgraded answer, and they cannot go on with this snapshot");
    }
    Collections.shuffle(usable, ThreadLocalRandom.current());
    Connection chosen = Collections.max(usable, Comparator.comparing(Connection::fit).thenComparing(c -> c != failed)
        .thenComparing(Connection::trusted).thenComparing(c -> c.node == holder).thenComparing(c -> failed == null && c == usual));
    if (chosen.node != holder && (failed == null || failed == usual)) {
      usual = chosen;
    }
    return chosen;
  }

  /** Returns the connection for a hedge, or null. A node that checks stamps also knows of those. */
  private Connection other(Connection slow) {
    var fit = new ArrayList<>(endpoints.stream().map(Endpoint::current)
        .filter(c -> c != null && c.node != slow.node && c.fit() && c.checksStamps && c.cluster.equals(cluster)).toList());
    Collections.shuffle(fit, ThreadLocalRandom.current());
    return fit.stream().max(Comparator.comparing(Connection::trusted)).orElse(null);
  }

  private static boolean serves(Connection connection, String idSpace) {
    return idSpace.isEmpty() || connection.idSpace.equals(idSpace);
  }

  /** Says where a transaction's ID counts. For one of the program's own that never changes, or a repeat could apply again. */
  String idSpace(boolean own) {
    List<String> spaces = usable().stream().map(c -> c.idSpace).toList();
    return own || spaces.contains(firstIdSpace) ? firstIdSpace : spaces.get(0);
  }

  private List<Connection> usable() {
    if (closed) {
      throw WaybillException.invalid("the client is closed");
    }
    List<Connection> greeted = endpoints.stream().map(Endpoint::current).filter(Objects::nonNull).toList();
    if (cluster == null && !greeted.isEmpty()) {
      choose(greeted);
    }
    for (Connection c : greeted) {
      if (c.cluster.equals(cluster)) {
        if (firstIdSpace.isEmpty()) {
          firstIdSpace = c.idSpace;
        }
        byNode.put(c.node, c);
      } else {
        c.close(new WaybillException(Code.REFUSED, c.address + " belongs to cluster " + c.cluster + ", not " + cluster));
      }
    }
    List<Connection> usable = greeted.stream().filter(c -> c.cluster.equals(cluster)).toList();
    if (usable.isEmpty()) {
      var all = endpoints.stream().map(endpoint -> endpoint.failure).filter(Objects::nonNull).toList();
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

  /** Sends a call once. If this throws, it was not sent. */
  Connection.Sent send(Connection connection, Call.Builder call, Deadline deadline) {
    if (deadline.left() == 0) {
      throw deadline.ended();
    }
    if (connection.ended.isDone()) {
      throw WaybillException.unavailable("the connection to " + connection.address + " has ended");
    }
    call.setHint(endpoints.size() > 1).setTimed(Tracing.wanted()).setTimeoutMs(Deadline.millis(deadline.left()));
    Tracing span = call.getTimed() ? new Tracing(call) : null;
    Connection.Sent sent = connection.send(call, deadline.patience());
    return span == null ? sent : sent.traced(span);
  }

  /** Waits for a call's answer, and keeps its hint. */
  Answer await(Connection.Sent sent, Deadline deadline) {
    Answer answer = sent.span() == null ? sent.connection().await(sent, deadline) : sent.span().await(sent, deadline);
    if (answer.hasHint()) {
      hints.learn(answer.getHint());
    }
    return answer;
  }

  /** Makes a call that changes nothing, as often as it takes. */
  Answer ask(Deadline deadline, ByteString key, Call.Builder call) {
    return ask(deadline, key, call, "");
  }

  /** Is that for a call that has a stamp, which may be empty. */
  Answer ask(Deadline deadline, ByteString key, Call.Builder call, String stamp) {
    for (Connection connection = null; ; ) {
      try {
        boolean ownId = call.hasStatus() && !call.getStatus().getId().startsWith(GENERATED);
        connection = pick(key, connection, ownId ? idSpace(true) : "", stamp);
        Connection.Sent sent = send(connection, call, deadline);
        if (endpoints.size() > 1 && (call.hasGet() || call.hasScan() && !(call.getScan().getOfPresent() && call.getScan().getAsOf() != 0))) {
          hedger.watch(sent, call, deadline);
        }
        return await(sent, deadline);
      } catch (WaybillException failure) {
        if (!failure.passes() || !deadline.backOff()) {
          throw failure;
        }
      }
    }
  }

  Answer now(Deadline deadline) {
    return ask(deadline, null, Call.newBuilder().setNow(Kv.NowRequest.getDefaultInstance()));
  }

  Outcome status(String id, Deadline deadline) {
    var status = ask(deadline, null, Call.newBuilder().setStatus(Kv.TxnStatusRequest.newBuilder().setIdBytes(Bytes.of(id).data))).getStatus();
    return new Outcome(Outcome.State.valueOf(status.getState().name()), status.getTimestamp(), status.getKnownSince());
  }
}
