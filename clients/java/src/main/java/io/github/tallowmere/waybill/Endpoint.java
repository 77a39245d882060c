package io.github.tallowmere.waybill;

import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One listed address. It has one connection, but keeps one that its node has retired until the work on it has ended. */
final class Endpoint {
  /** The newest comes first. */
  final List<Connection> connections = new CopyOnWriteArrayList<>();
  volatile WaybillException failure;

  private final String address;
  private final Path certsDir;
  private long pauseMillis;
  private long nextTry = System.nanoTime();

  Endpoint(String address, Path certsDir) {
    this.address = address;
    this.certsDir = certsDir;
  }

  /** Returns null if no node has answered. */
  Connection current() {
    return connections.stream().filter(c -> c.node != 0 && !c.ended.isDone()).findFirst().orElse(null);
  }

  /** Runs on the sender's thread. */
  void tend(String cluster, EventLoop sender, Consumer<Connection> onGreeting) {
    Connection current = current();
    for (Connection c : connections) {
      if (c.ended.isDone()) {
        connections.remove(c);
        failed(c.ended.join(), c.node != 0);
      } else if (current != null && c != current && c.beat.getRetired() && c.idle()) {
        c.close(WaybillException.noAnswer("the connection to " + address + " was replaced"));
      }
    }
    if (current != null) {
      failure = null;
    }
    if ((connections.isEmpty() || connections.get(0).beat.getRetired()) && System.nanoTime() - nextTry >= 0) {
      try {
        // The files are read anew, so that they can be replaced while the program runs.
        connections.add(0, new Connection(address, cluster, certsDir == null ? null : new Tls(certsDir), sender, onGreeting));
      } catch (RuntimeException unusable) { // That may be happening just now.
        failed(WaybillException.unavailable("cannot connect to " + address + ": " + unusable.getMessage()), false);
      }
    }
  }

  private void failed(WaybillException why, boolean hadAnswered) {
    failure = why;
    pauseMillis = hadAnswered ? 0 : Math.min(2 * pauseMillis + 50, 500);
    nextTry = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(pauseMillis / 2 + ThreadLocalRandom.current().nextLong(pauseMillis + 1));
  }
}
