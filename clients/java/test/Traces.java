import io.github.tallowmere.waybill.Client;
import io.github.tallowmere.waybill.Span;
import io.github.tallowmere.waybill.Txn;
import io.github.tallowmere.waybill.WaybillException;

/** A scene of test/clients, which looks at the spans of these calls. The argument is a prefix for its keys. */
final class Traces {
  private Traces() {}

  public static void main(String[] arguments) {
    try (Client db = Client.builder(System.getenv("WAYBILL_ENDPOINTS")).build()) {
      String key = arguments[0] + "k";
      db.count(Span.prefix(key));
      System.setProperty("recording", "true");
      db.put(key, "1");
      db.get(key);
      try {
        db.exec(new Txn().ifAbsent(key).put(key, "2"));
      } catch (WaybillException expected) {
        System.out.println("done");
      }
    }
  }
}
