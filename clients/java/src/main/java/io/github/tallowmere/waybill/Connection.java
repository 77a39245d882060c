package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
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
import java.util.function.Consumer;
import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.BatchOuterClass.Answers;
import waybill.v1.BatchOuterClass.Beat;
import waybill.v1.BatchOuterClass.Call;
import waybill.v1.BatchOuterClass.Calls;

/**
 * One connection to one node, and its batched stream. Calls that are made while a message is being sent share the next.
 * It is also the one place where its node is judged.
 */
final class Connection extends ClientCall.Listener<Answers> {
  /** A larger message may have to wait for room at the node. */
  private static final int BATCH_BYTES = 16_000;
  private static final int BATCH_CALLS = 1024;
  /** A node ends the whole stream at a call that is far past a transaction's limits. */
  private static final int CALL_BYTES = 48 << 20;
  private static final int CALL_ROWS = 1 << 20;
  /** A node speaks twice a second, so after this long it has missed two beats. */
  private static final long QUIET = TimeUnit.SECONDS.toNanos(1);
  /** While another node speaks, a silent one keeps its calls for only this part of the node timeout. */
  private static final int PART_IF_ALONE = 5;
  /** How long a node that has failed a call comes after those that have not. */
  private static final long GRUDGE = TimeUnit.SECONDS.toNanos(10);
  private static final Metadata.Key<String> BEATS = Metadata.Key.of("waybill-beats", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> PIECES = Metadata.Key.of("waybill-pieces", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> CLUSTER = Metadata.Key.of("waybill-cluster", Metadata.ASCII_STRING_MARSHALLER);
  private static final MethodDescriptor<Calls, Answers> STREAM =
      method(MethodDescriptor.MethodType.BIDI_STREAMING, "waybill.v1.Batch/Stream", Calls.getDefaultInstance(), Answers.getDefaultInstance());

  /** A call on its way, with how long it lets the node be silent. */
  record Sent(Connection connection, long id, long patience, CompletableFuture<Answer> answer, Tracing span) {
    Sent traced(Tracing started) {
      return new Sent(connection, id, patience, answer, started);
    }
  }

  final String address;
  /** Completes with why the stream has ended. */
  final CompletableFuture<WaybillException> ended = new CompletableFuture<>();
  /** Zero until the node has answered. */
  volatile int node;
  volatile String cluster = "";
  volatile String idSpace = "";
  volatile int givenUp;
  volatile boolean checksStamps;
  volatile Beat beat = Beat.getDefaultInstance();

  private final ManagedChannel channel;
  private final Consumer<Connection> onGreeting;
  /** Only the sender's thread uses the stream. */
  private final Executor sender;
  private final ClientCall<Calls, Answers> stream;
  private final Queue<Call> unsent = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final Map<Long, Sent> pending = new ConcurrentHashMap<>();
  private ByteString pieces = ByteString.EMPTY;
  private volatile long lastId;
  private volatile long outrunCall;
  private volatile long quiet;
  private volatile long letDown = System.nanoTime() - GRUDGE;

  /** It must be made on the sender's thread, which also does its I/O. Without TLS, tls is null. */
  Connection(String address, String expected, Tls tls, EventLoop sender, Consumer<Connection> onGreeting) {
    this.onGreeting = onGreeting;
    this.address = address;
    this.sender = sender;
    channel = NettyChannelBuilder.forTarget("dns:///" + address).usePlaintext().eventLoopGroup(sender).channelFactory(() -> socket(tls))
        .proxyDetector(target -> null).directExecutor().maxInboundMessageSize(128 << 20).build();
    stream = channel.newCall(STREAM, CallOptions.DEFAULT);
    Metadata headers = naming(expected);
    headers.put(PIECES, "1");
    headers.put(BEATS, "1");
    stream.start(this, headers);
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

  boolean fit() {
    return quiet < QUIET && !beat.getCutOff() && !ended.isDone();
  }

  /** Says that the node has missed no beat. One that fell silent together with an unfit one has. */
  boolean speaks() {
    return quiet < QUIET / 2;
  }

  boolean trusted() {
    return fit() && !outrun() && System.nanoTime() - letDown >= GRUDGE;
  }

  /** Says that the node has yet to answer a read that another has. */
  boolean outrun() {
    return outrunCall != 0 && pending.containsKey(outrunCall);
  }

  void noteOutrun(Sent sent) {
    outrunCall = sent.id();
  }

  boolean idle() {
    return pending.isEmpty() && beat.getLastCall() == lastId && beat.getTransactions() == 0;
  }

  /** Notes that a call has found no service here. */
  void letDown() {
    letDown = System.nanoTime();
  }

  /** Runs on the sender's thread. Time is counted and not read off a clock, so that a program which was itself paused does not blame its nodes. */
  void judge(long passed, long nodeTimeout, boolean anotherIsFit, boolean anotherSpeaks) {
    quiet += passed;
    long allowed = anotherSpeaks && !pending.isEmpty() ? nodeTimeout / PART_IF_ALONE : nodeTimeout;
    if (quiet > Math.max(allowed, QUIET) && pending.values().stream().allMatch(sent -> quiet > sent.patience() - nodeTimeout + allowed)) {
      close(WaybillException.noAnswer(address + " is silent"));
    } else if (beat.getCutOff() && anotherIsFit && !pending.isEmpty()) {
      close(WaybillException.noAnswer(address + " is cut off from its cluster"));
    }
  }

  @Override
  public void onMessage(Answers message) {
    boolean deaf = false;
    if (message.hasBeat()) {
      long read = message.getBeat().getLastCall();
      deaf = read == beat.getLastCall() && read < lastId && !message.getBeat().getReceiving();
      beat = message.getBeat();
    }
    if (!deaf) {
      quiet = 0;
    }
    if (node == 0) {
      cluster = message.getCluster();
      idSpace = message.getIdSpace();
      givenUp = message.getGivenUp();
      checksStamps = message.getStamps();
      onGreeting.accept(this);
      node = ended.isDone() ? 0 : message.getNode();
    }
    for (Answer answer : message.getAnswersList()) {
      Sent sent = pending.remove(answer.getId());
      if (sent != null) {
        sent.answer().complete(answer);
      }
    }
    pieces = pieces.concat(message.getPiece());
    if (message.getLastPiece()) {
      join();
    }
  }

  private void join() {
    ByteString whole = pieces;
    pieces = ByteString.EMPTY;
    try {
      onMessage(Answers.parseFrom(whole));
    } catch (InvalidProtocolBufferException damaged) {
      close(WaybillException.noAnswer("no answer from " + address + ": " + damaged.getMessage()));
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
      pending.values().forEach(sent -> sent.answer().completeExceptionally(why));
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

  /** Gives a call its id, and queues it. One that gets no answer has no patience. */
  Sent send(Call.Builder call, long patience) {
    Sent sent;
    synchronized (this) {
      Call built = call.setId(lastId + 1).build();
      if (built.getSerializedSize() > CALL_BYTES || rows(built) > CALL_ROWS) {
        throw WaybillException.invalid("the call is over the limit of 16 MiB, or of " + CALL_ROWS + " rows; split it, or use an import");
      }
      lastId = built.getId();
      sent = new Sent(this, lastId, patience, new CompletableFuture<>(), null);
      if (patience > 0) {
        pending.put(lastId, sent);
      }
      unsent.add(built);
    }
    flushSoon();
    if (ended.isDone()) {
      sent.answer().completeExceptionally(ended.join());
    }
    return sent;
  }

  private static int rows(Call call) {
    return call.getTxn().getWritesCount() + call.getTxn().getConditionsCount() + call.getTxn().getGetsCount()
        + call.getStep().getWritesCount() + call.getStep().getKeysCount() + call.getGet().getKeysCount();
  }

  /** Waits for as long as the stream lasts. */
  Answer await(Sent sent, Deadline deadline) {
    try {
      Answer answer = sent.answer().get(deadline.left(), TimeUnit.NANOSECONDS);
      if (!answer.hasError()) {
        return answer;
      }
      var refusal = WaybillException.of(answer.getError());
      if (refusal.code() == Code.UNAVAILABLE || refusal.code() == Code.OUTCOME_UNKNOWN) {
        letDown();
      }
      throw refusal;
    } catch (ExecutionException lost) {
      throw WaybillException.noAnswer("the connection has ended: " + lost.getCause().getMessage());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw WaybillException.noAnswer("the call was interrupted");
    } catch (TimeoutException late) {
      letDown();
      throw WaybillException.noAnswer("no answer from " + address + " in time" + (beat.getCutOff() ? ": it is cut off from its cluster" : ""));
    } finally {
      if (sent.id() != outrunCall) { // That one's answer shows when the node is back.
        pending.remove(sent.id());
      }
    }
  }
}
