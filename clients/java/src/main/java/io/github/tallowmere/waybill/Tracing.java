package io.github.tallowmere.waybill;

import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import java.lang.reflect.Method;
import java.util.Locale;
import waybill.v1.BatchOuterClass.Answer;
import waybill.v1.BatchOuterClass.Call;

/** The OpenTelemetry span of one call. That library is reached by reflection, so that a program need not have it. */
final class Tracing {
  /** Null without the library. */
  private static final Api API = Api.find();

  private final Object span;

  private record Api(Method current, Method isRecording, Method getTracer, Method spanBuilder, Method setKind, Method start,
      Method setText, Method setNumber, Method setStatus, Method end, Object client, Object error) {
    static Api find() {
      try {
        Class<?> span = load("trace.Span");
        Class<?> builder = load("trace.SpanBuilder");
        Class<?> kind = load("trace.SpanKind");
        Class<?> status = load("trace.StatusCode");
        return new Api(span.getMethod("current"), span.getMethod("isRecording"), load("GlobalOpenTelemetry").getMethod("getTracer", String.class),
            load("trace.Tracer").getMethod("spanBuilder", String.class), builder.getMethod("setSpanKind", kind), builder.getMethod("startSpan"),
            span.getMethod("setAttribute", String.class, String.class), span.getMethod("setAttribute", String.class, double.class),
            span.getMethod("setStatus", status, String.class), span.getMethod("end"), kind.getField("CLIENT").get(null),
            status.getField("ERROR").get(null));
      } catch (ReflectiveOperationException | LinkageError absent) {
        return null;
      }
    }

    private static Class<?> load(String name) throws ClassNotFoundException {
      return Class.forName("io.opentelemetry.api." + name);
    }
  }

  /** Starts the span, under the thread's current one. */
  Tracing(Call.Builder call) {
    String operation = operationOf(call);
    Object builder = invoke(API.spanBuilder, invoke(API.getTracer, null, "waybill"), "waybill " + operation);
    span = invoke(API.start, invoke(API.setKind, builder, API.client));
    invoke(API.setText, span, "db.system.name", "waybill");
    invoke(API.setText, span, "db.operation.name", operation);
  }

  /** Reports whether the thread is in a span that records. */
  static boolean wanted() {
    return API != null && Boolean.TRUE.equals(invoke(API.isRecording, invoke(API.current, null)));
  }

  private static String operationOf(Call.Builder call) {
    if (call.hasStep()) {
      return call.getStep().getCommit() ? "commit" : "step";
    }
    return call.getAllFields().keySet().stream().filter(field -> field.getJavaType() == JavaType.MESSAGE).findFirst().orElseThrow().getName();
  }

  /** A fault of the tracer must not fail a call, which may have committed. */
  private static Object invoke(Method method, Object target, Object... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException | RuntimeException failure) {
      return null;
    }
  }

  /** Waits for the call's answer, and ends the span. That gets an error's code and not its message, which may have keys in it. */
  Answer await(Connection.Sent sent, Deadline deadline) {
    try {
      Answer answer = sent.connection().await(sent, deadline);
      answer.getTimesMap().forEach((name, millis) -> invoke(API.setNumber, span, name, millis));
      return answer;
    } catch (WaybillException failure) {
      String code = failure.code().name().toLowerCase(Locale.ROOT);
      invoke(API.setText, span, "error.type", code);
      invoke(API.setStatus, span, API.error, code);
      throw failure;
    } finally {
      invoke(API.end, span);
    }
  }
}
