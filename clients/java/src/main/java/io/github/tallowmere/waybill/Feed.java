package io.github.tallowmere.waybill;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import waybill.v1.Kv;

/** A feed that goes on at another node, with no gap and no repeat. */
final class Feed extends Batches<Change> {
  private static final MethodDescriptor<Kv.ChangesRequest, Kv.ChangesResponse> CHANGES = Connection.method(
      MethodDescriptor.MethodType.SERVER_STREAMING, "waybill.v1.KV/Feed",
      Kv.ChangesRequest.getDefaultInstance(), Kv.ChangesResponse.getDefaultInstance());

  private final Reader db;
  private final Position position;
  private final boolean follow;
  private Connection connection;
  private volatile Attempt attempt;
  private volatile boolean done;
  private boolean begun;

  Feed(Reader db, Kv.ChangesRequest wanted) {
    this.db = db;
    follow = wanted.getFollow();
    if (wanted.getUnproven() && wanted.getSince() == 0) {
      throw WaybillException.invalid("unproven goes only with since");
    }
    var request = wanted.toBuilder().setStamp(wanted.getUnproven() ? "" : db.nodes.stamps.of(wanted.getSince()));
    // The present would be another time when the request is sent again.
    if (!follow && wanted.getUntil() == 0) {
      request.setUntil(db.nodes.now(db.deadline()).getTimestamp());
    }
    if (follow && wanted.getSince() == 0 && wanted.getCursor().isEmpty()) {
      request.setCursor(db.cursor(wanted.getSpan()).cursor());
    }
    position = new Position(request);
  }

  @Override
  List<Change> nextBatch() {
    // Once it has begun, a follower waits out any outage.
    Deadline deadline = follow && begun ? new Deadline(Deadline.LONGEST, db.nodes.nodeTimeout) : db.deadline();
    long patience = patience(deadline);
    while (!done) {
      try {
        List<Change> news = read(patience);
        if (!news.isEmpty()) {
          begun = true;
          return news;
        }
      } catch (WaybillException failure) {
        cancel();
        if (!done && (!failure.passes() || !deadline.backOff())) {
          throw failure;
        }
        patience = patience(deadline);
      }
    }
    cancel();
    return null;
  }

  /** How long each response may take. A node that is at work sends something each second. */
  private static long patience(Deadline deadline) {
    return Math.min(Math.max(deadline.patience(), TimeUnit.SECONDS.toNanos(2)), deadline.left());
  }

  private List<Change> read(long patience) {
    Attempt current = attempt;
    if (current == null) {
      Kv.ChangesRequest request = position.resume();
      connection = db.nodes.pick(null, connection, "", request.getStamp());
      current = new Attempt(request);
      attempt = current;
    }
    Kv.ChangesResponse response = current.next(patience);
    if (response != null) {
      return position.take(response);
    }
    attempt = null;
    if (!follow) {
      done = true;
    }
    return List.of();
  }

  /** Any thread may end the feed. */
  void close() {
    done = true;
    cancel();
  }

  private synchronized void cancel() {
    Attempt current = attempt;
    attempt = null;
    if (current != null) {
      current.call.cancel("the feed has ended", null);
    }
  }

  /** One request to one node. */
  private final class Attempt extends ClientCall.Listener<Kv.ChangesResponse> {
    /** Each gives a response, gives null at the end, or throws. */
    private final BlockingQueue<Supplier<Kv.ChangesResponse>> events = new LinkedBlockingQueue<>();
    private final String address = connection.address;
    private final ClientCall<?, ?> call;

    Attempt(Kv.ChangesRequest request) {
      call = connection.start(CHANGES, request, this);
    }

    @Override
    public void onMessage(Kv.ChangesResponse response) {
      events.add(() -> response);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      events.add(() -> {
        if (!status.isOk()) {
          throw WaybillException.of(status, trailers, address);
        }
        return null;
      });
    }

    Kv.ChangesResponse next(long patience) {
      call.request(1);
      try {
        var event = events.poll(patience, TimeUnit.NANOSECONDS);
        if (event == null) {
          connection.letDown();
          throw WaybillException.noAnswer("no changes from " + address + " in time");
        }
        return event.get();
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        throw WaybillException.noAnswer("the feed was interrupted");
      }
    }
  }
}
