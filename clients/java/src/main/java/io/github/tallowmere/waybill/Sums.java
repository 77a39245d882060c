package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import waybill.v1.Kv;

/** The checks of a transaction's adds. The node cannot make them all, since it gets a key's writes joined. */
final class Sums {
  private static final ByteString ZERO = ByteString.copyFromUtf8("0");

  /** What one run has written to each key: a value, or the sum of its adds in decimal digits. */
  private final Map<ByteString, ByteString> written = new HashMap<>();

  /** Refuses an add that cannot follow the key's earlier writes. */
  void note(Kv.TxnRequest.Write write) {
    written.put(write.getKey(), switch (write.getKind()) {
      case ADD -> plus(written.getOrDefault(write.getKey(), ZERO), write.getDelta());
      case DELETE -> ZERO;
      default -> write.getValue();
    });
  }

  private static ByteString plus(ByteString counter, long delta) {
    try {
      long sum = Math.addExact(Long.parseLong(counter.toString(StandardCharsets.ISO_8859_1)), delta);
      return ByteString.copyFromUtf8(Long.toString(sum));
    } catch (NumberFormatException notDigits) {
      throw WaybillException.invalid("the key to add to holds no counter, which is a value in decimal digits");
    } catch (ArithmeticException overflow) {
      throw WaybillException.invalid("a counter and a delta have 64 bits");
    }
  }
}
