package io.github.tallowmere.waybill;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.protobuf.StatusProto;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import waybill.v1.ErrorOuterClass;

/** A failed call. */
public final class WaybillException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A period that includes both of its ends. */
  public record Window(long start, long end) implements Serializable {}

  private final Code code;
  private String txnId;
  private Window[] windows = {};
  /** The node may or may not have acted on the request. */
  private boolean unanswered;

  WaybillException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public Code code() {
    return code;
  }

  /** With OUTCOME_UNKNOWN, the ID for {@link Client#txnStatus}. */
  public Optional<String> txnId() {
    return Optional.ofNullable(txnId);
  }

  /** With NOT_COVERED, the times that are covered. */
  public List<Window> windows() {
    return List.of(windows);
  }

  @Override
  public String toString() {
    return getClass().getName() + ": " + code + ": " + getMessage();
  }

  boolean leavesDoubt() {
    return unanswered || code == Code.OUTCOME_UNKNOWN;
  }

  /** Reports whether another try, perhaps at another node, may do better. */
  boolean passes() {
    return code == Code.UNAVAILABLE || code == Code.OVERLOADED || code == Code.OUTCOME_UNKNOWN;
  }

  static WaybillException invalid(String message) {
    return new WaybillException(Code.INVALID, message);
  }

  static WaybillException unavailable(String message) {
    return new WaybillException(Code.UNAVAILABLE, message);
  }

  static WaybillException noAnswer(String message) {
    var failure = unavailable(message);
    failure.unanswered = true;
    return failure;
  }

  static WaybillException unknownOutcome(String txnId, WaybillException cause) {
    var failure = new WaybillException(Code.OUTCOME_UNKNOWN, "transaction " + txnId + " may or may not have committed: " + cause.getMessage());
    failure.txnId = txnId;
    failure.initCause(cause);
    return failure;
  }

  static WaybillException of(ErrorOuterClass.Error error) {
    Code code = Arrays.stream(Code.values()).filter(c -> c.name().equals(error.getCode().name())).findAny().orElse(Code.INTERNAL);
    var failure = new WaybillException(code, error.getMessage());
    failure.windows = error.getWindowsList().stream().map(w -> new Window(w.getStart(), w.getEnd())).toArray(Window[]::new);
    return failure;
  }

  /** A status without Waybill's detail is a connection's or a proxy's, and says nothing of what became of a request. */
  static WaybillException of(Status status, Metadata trailers, String address) {
    try {
      for (var detail : StatusProto.fromStatusAndTrailers(status, trailers).getDetailsList()) {
        if (detail.is(ErrorOuterClass.Error.class)) {
          return of(detail.unpack(ErrorOuterClass.Error.class));
        }
      }
    } catch (InvalidProtocolBufferException | IllegalArgumentException damaged) {
      return noAnswer("no answer from " + address + ": " + damaged.getMessage());
    }
    String cause = status.getCause() == null ? "" : ": " + status.getCause().getMessage();
    return noAnswer("no answer from " + address + ": " + Objects.toString(status.getDescription(), "the stream has ended") + cause);
  }
}
