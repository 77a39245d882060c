package io.github.tallowmere.waybill;

import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.BatchOuterClass.Answers;
import waybill.v1.BatchOuterClass.Call;
import waybill.v1.BatchOuterClass.Calls;

/** One connection to one node, and its batched stream. Calls that are made while a message is being sent share the next. */
final class Connection extends ClientCall.Listener<Answers> {
  /** A larger message may have to wait for room at the node. */
  private static final int BATCH_BYTES = 16_000;
  private static final int BATCH_CALLS = 1024;
  /** A node ends the whole stream at a call that is far past a transaction's limits. */
  private static final int CALL_BYTES = 48 << 20;
  private static final int CALL_ROWS = 1 << 20;
  private static final Metadata.Key<String> CLUSTER = Metadata.Key.of("waybill-cluster", Metadata.ASCII_STRING_MARSHALLER);
  private static final MethodDescriptor<Calls, Answers> STREAM =
      method(MethodDescriptor.MethodType.BIDI_STREAMING, "waybill.v1.Batch/Stream", Calls.getDefaultInstance(), Answers.getDefaultInstance());

  final String address;
  /** Completes with why the stream has ended. */
  final CompletableFuture<WaybillException> ended = new CompletableFuture<>();
  /** Zero until the node has answered. */
  volatile int node;
  volatile String cluster = "";

  private final ManagedChannel channel;
  /** Only the sender's thread uses the stream. */
  private final Executor sender;
  private final ClientCall<Calls, Answers> stream;
  private final Queue<Call> unsent = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final Map<Long, CompletableFuture<Answer>> pending = new ConcurrentHashMap<>();
  private long lastId;
  private volatile long heard = System.nanoTime();

  /** It must be made on the sender's thread, which also does its I/O. Without TLS, tls is null. */
  Connection(String address, String expected, Tls tls, EventLoop sender) {
    this.address = address;
    this.sender = sender;
    channel = NettyChannelBuilder.forTarget("dns:///" + address).usePlaintext().eventLoopGroup(sender).channelFactory(() -> socket(tls))
        .proxyDetector(target -> null).directExecutor().maxInboundMessageSize(128 << 20).build();
    stream = channel.newCall(STREAM, CallOptions.DEFAULT);
    stream.start(this, naming(expected));
    stream.request(Integer.MAX_VALUE);
  }

  private static NioSocketChannel socket(Tls tls) {
    var socket = new NioSocketChannel();
    if (tls != null) {
      tls.secure(socket);
    }
    return socket;
  }

  static <Q extends Message, A extends Message> MethodDescriptor<Q, A> method(MethodDescriptor.MethodType type, String name, Q request, A answer) {
    return MethodDescriptor.newBuilder(ProtoUtils.marshaller(request), ProtoUtils.marshaller(answer)).setType(type).setFullMethodName(name).build();
  }

  private static Metadata naming(String cluster) {
    var headers = new Metadata();
    if (cluster != null) {
      headers.put(CLUSTER, cluster);
    }
    return headers;
  }

  /** Starts a call of its own on the connection. */
  <Q, A> ClientCall<Q, A> start(MethodDescriptor<Q, A> method, Q request, ClientCall.Listener<A> listener) {
    ClientCall<Q, A> call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(listener, naming(cluster));
    call.sendMessage(request);
    call.halfClose();
    return call;
  }

  @Override
  public void onMessage(Answers message) {
    heard = System.nanoTime();
    if (node == 0) {
      cluster = message.getCluster();
      node = message.getNode();
    }
    for (Answer answer : message.getAnswersList()) {
      var waiting = pending.remove(answer.getId());
      if (waiting != null) {
        waiting.complete(answer);
      }
    }
  }

  @Override
  public void onReady() {
    flushSoon();
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    close(WaybillException.of(status, trailers, address));
  }

  void close(WaybillException why) {
    if (ended.complete(why)) {
      channel.shutdownNow();
      pending.values().forEach(waiting -> waiting.completeExceptionally(why));
    }
  }

  private void flushSoon() {
    try {
      if (!flushDue.getAndSet(true)) {
        sender.execute(this::flush);
      }
    } catch (RejectedExecutionException stopped) {
      close(WaybillException.noAnswer("the client was closed"));
    }
  }

  private void flush() {
    flushDue.set(false);
    while (!unsent.isEmpty() && !ended.isDone() && stream.isReady()) {
      var message = Calls.newBuilder();
      int size = 0;
      for (Call next = unsent.peek(); next != null && message.getCallsCount() < BATCH_CALLS; next = unsent.peek()) {
        size += next.getSerializedSize() + 4;
        if (size > BATCH_BYTES && message.getCallsCount() > 0) {
          break;
        }
        message.addCalls(unsent.remove());
      }
      stream.sendMessage(message.build());
    }
  }

  /** Gives a call its id, and queues it. One that gets no answer has nothing waiting. */
  void send(Call.Builder call, CompletableFuture<Answer> waiting) {
    synchronized (this) {
      Call built = call.setId(++lastId).build();
      if (built.getSerializedSize() > CALL_BYTES || rows(built) > CALL_ROWS) {
        throw WaybillException.invalid("the call is over the limit of 16 MiB, or of " + CALL_ROWS + " rows; split it, or use an import");
      }
      if (waiting != null) {
        pending.put(lastId, waiting);
      }
      unsent.add(built);
    }
    flushSoon();
  }

  private static int rows(Call call) {
    return call.getTxn().getWritesCount() + call.getTxn().getConditionsCount() + call.getTxn().getGetsCount()
        + call.getStep().getWritesCount() + call.getStep().getKeysCount() + call.getGet().getKeysCount();
  }

  /** Makes a call once. */
  Answer call(Call.Builder call, long patience) {
    if (patience <= 0 || ended.isDone()) {
      throw WaybillException.unavailable(patience <= 0 ? "the call's time is up" : "the connection to " + address + " has ended");
    }
    var waiting = new CompletableFuture<Answer>();
    send(call, waiting);
    if (ended.isDone()) {
      waiting.completeExceptionally(ended.join());
    }
    try {
      Answer answer = waiting.get(patience, TimeUnit.NANOSECONDS);
      if (answer.hasError()) {
        throw WaybillException.of(answer.getError());
      }
      return answer;
    } catch (ExecutionException lost) {
      throw WaybillException.noAnswer("the connection has ended: " + lost.getCause().getMessage());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw WaybillException.noAnswer("the call was interrupted");
    } catch (TimeoutException late) {
      // A node speaks twice a second, so this one is gone, and no other call should wait for it.
      if (System.nanoTime() - heard > Math.max(patience / 2, TimeUnit.SECONDS.toNanos(1))) {
        close(WaybillException.noAnswer(address + " has gone silent"));
      }
      throw WaybillException.noAnswer("no answer from " + address + " in time");
    } finally {
      pending.remove(call.getId());
    }
  }
}
