import io.github.tallowmere.waybill.Bytes;
import io.github.tallowmere.waybill.Change;
import io.github.tallowmere.waybill.Changes;
import io.github.tallowmere.waybill.Client;
import io.github.tallowmere.waybill.Lookup;
import io.github.tallowmere.waybill.Outcome;
import io.github.tallowmere.waybill.Reader;
import io.github.tallowmere.waybill.Row;
import io.github.tallowmere.waybill.Scan;
import io.github.tallowmere.waybill.Span;
import io.github.tallowmere.waybill.Transaction;
import io.github.tallowmere.waybill.Txn;
import io.github.tallowmere.waybill.WaybillException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes the calls that the scenes in test/clients ask for. */
public final class Driver {
  private static final Map<String, Client> CLIENTS = new ConcurrentHashMap<>();
  private static final Map<String, Driver> TALKS = new ConcurrentHashMap<>();
  private static final ExecutorService THREADS = Executors.newCachedThreadPool();

  private final String name;
  private final BlockingQueue<String[]> inbox = new LinkedBlockingQueue<>();
  private volatile Thread thread;

  private Driver(String name) {
    this.name = name;
  }

  public static void main(String[] args) throws IOException {
    var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      String[] words = line.split(" ");
      if (words[1].equals("new")) {
        var talk = new Driver(words[0]);
        TALKS.put(words[0], talk);
        THREADS.execute(() -> talk.serve(words[2], Arrays.copyOfRange(words, 3, words.length)));
        continue;
      }
      Driver talk = TALKS.get(words[0]);
      if (talk != null && words[1].equals("cancel")) {
        talk.thread.interrupt();
      } else if (talk != null) {
        talk.inbox.add(Arrays.copyOfRange(words, 1, words.length));
      }
    }
    System.exit(0);
  }

  private static Bytes unhex(String word) {
    return lend(HexFormat.of().parseHex(word.substring(1)), Bytes::of);
  }

  private static <T> T lend(byte[] buffer, Function<byte[], T> use) {
    T result = use.apply(buffer);
    Arrays.fill(buffer, (byte) 0xff);
    return result;
  }

  private static String word(Object given) {
    Object value = given instanceof Optional<?> optional ? optional.map(Driver::word).orElse("-") : given;
    return value instanceof Bytes bytes ? "x" + lend(bytes.toByteArray(), HexFormat.of()::formatHex) : value.toString();
  }

  private void say(String mark, List<?> words) {
    System.out.println(name + " " + mark + " " + String.join(" ", words.stream().map(Driver::word).toList()));
  }

  private void serve(String op, String[] a) {
    thread = Thread.currentThread();
    try {
      say("ok", op.equals("open") ? open(a) : call(op, CLIENTS.get(a[0]), Arrays.copyOfRange(a, 1, a.length)));
    } catch (WaybillException failure) {
      String message = thread.isInterrupted() ? "cancelled" : failure.getMessage();
      say("err", List.of(failure.code().name().toLowerCase(Locale.ROOT), failure.txnId(), Bytes.of(message)));
    } catch (RuntimeException thrown) {
      say("err", List.of(thrown instanceof ArithmeticException ? "thrown" : "crash", "-", Bytes.of(thrown.toString())));
    } finally {
      TALKS.remove(name);
    }
  }

  private List<?> open(String[] a) {
    var builder = Client.builder(a[0]).timeout(Duration.ofMillis(Long.parseLong(a[1]))).nodeTimeout(Duration.ofMillis(Long.parseLong(a[2])));
    CLIENTS.put(name, (a[3].length() > 1 ? builder.certsDir(Path.of(a[3].substring(1))) : builder).build());
    return List.of();
  }

  private static Reader asOf(Client db, String time) {
    return time.equals("-") ? db : db.asOf(Long.parseLong(time));
  }

  private List<?> call(String op, Client db, String[] a) {
    switch (op) {
      case "close" -> db.close();
      case "get" -> {
        Optional<Row> row = asOf(db, a[1]).get(unhex(a[0]));
        return List.of(row.map(Row::value), row.map(Row::timestamp).orElse(0L));
      }
      case "many" -> {
        return asOf(db, a[0]).getMany(Arrays.stream(a).skip(1).map(Driver::unhex).toList()).stream().map(row -> row.map(Row::value)).toList();
      }
      case "count" -> {
        return List.of(db.count(Span.prefix(unhex(a[0]))));
      }
      case "fingerprint" -> {
        var sum = db.fingerprint(Span.prefix(unhex(a[0])));
        return List.of(sum.rows(), sum.fingerprint());
      }
      case "history" -> db.history(unhex(a[0])).forEach(v -> say("item", List.of(v.key(), v.value(), v.timestamp())));
      case "wait" -> {
        var found = db.withTimeout(Duration.ofMillis(Long.parseLong(a[2]))).waitFor(unhex(a[0]), Long.parseLong(a[1]));
        return found.isEmpty() ? List.of() : List.of(found.get().key(), found.get().value(), found.get().timestamp());
      }
      case "scan" -> {
        Scan scan = Scan.of(new Span(unhex(a[0]), unhex(a[1])));
        scan = a[2].equals("0") ? scan : scan.limit(Integer.parseInt(a[2]));
        db.scan(a[3].equals("reverse") ? scan.reverse() : scan).forEach(row -> say("item", List.of(row.key(), row.value(), row.timestamp())));
      }
      case "lookup" -> {
        Lookup lookup = lookup(a[0], a[1], a[3]).atLeast(Integer.parseInt(a[2]));
        db.lookup(a[4].equals("reverse") ? lookup.reverse() : lookup).forEach(row -> say("item", List.of(row.key())));
      }
      case "cursor" -> {
        Change.ResumePoint at = db.cursor(Span.prefix(unhex(a[0])));
        return List.of(at.cursor(), at.resolved());
      }
      case "changes" -> {
        long wanted = Long.parseLong(a[2]);
        Changes all = Changes.of(Span.prefix(unhex(a[0])));
        Changes changes = a[1].equals("-") ? all : all.after(a[1]);
        try (Stream<Change> feed = db.changes(wanted > 0 ? changes.follow() : changes)) {
          feed.filter(Change.Version.class::isInstance).map(Change.Version.class::cast).limit(wanted > 0 ? wanted : Long.MAX_VALUE)
              .forEach(v -> say("item", List.of(v.key(), v.value(), v.timestamp())));
        }
      }
      case "now" -> {
        return List.of(db.now());
      }
      case "since" -> {
        Changes changes = Changes.of(Span.prefix("")).since(Long.parseLong(a[0]));
        return db.changes(a[1].equals("unproven") ? changes.unproven() : changes)
            .filter(Change.Version.class::isInstance).map(change -> ((Change.Version) change).key()).toList();
      }
      case "put" -> {
        return List.of(db.put(unhex(a[0]), unhex(a[1])));
      }
      case "add" -> {
        Txn txn = new Txn().ifAbsent(unhex(a[2])).add(unhex(a[1]), 1).put(unhex(a[2]), unhex(a[3]));
        Txn.Result result = db.exec(a[0].equals("-") ? txn : txn.id(unhex(a[0]).text()));
        return List.of(result.timestamp(), result.counters().get(0));
      }
      case "status" -> {
        Outcome outcome = db.txnStatus(a[0]);
        return List.of(outcome.state().name().toLowerCase(Locale.ROOT), outcome.timestamp());
      }
      case "update", "view" -> {
        return List.of((op.equals("view") ? db.view(this::run) : db.update(this::run)).timestamp());
      }
      case "time" -> {
        return measure(db, a[0].equals("get"), unhex(a[1]).text(), Integer.parseInt(a[2]), Integer.parseInt(a[3]), Long.parseLong(a[4]));
      }
      default -> throw new IllegalArgumentException(op);
    }
    return List.of();
  }

  private Void run(Transaction tx) {
    say("run", List.of());
    while (true) {
      String[] a;
      try {
        a = inbox.take();
      } catch (InterruptedException interrupted) {
        throw new IllegalStateException(interrupted);
      }
      if (a[0].equals("return")) {
        return null;
      }
      step(tx, a);
    }
  }

  private void step(Transaction tx, String[] a) {
    switch (a[0]) {
      case "get" -> {
        var rows = a.length == 2 ? List.of(tx.get(unhex(a[1]))) : tx.getMany(Arrays.stream(a).skip(1).map(Driver::unhex).toList());
        say("got", rows.stream().map(row -> row.map(Row::value)).toList());
      }
      case "lock" -> say("got", List.of(tx.getForUpdate(unhex(a[1])).map(Row::value)));
      case "scan" -> say("got", tx.scan(new Span(unhex(a[1]), unhex(a[2]))).stream().map(Row::key).toList());
      case "lookup" -> say("got", tx.lookup(lookup(a[1], a[2], a[3])).stream().map(Row::key).toList());
      case "put" -> tx.put(unhex(a[1]), unhex(a[2]));
      case "delete" -> tx.delete(unhex(a[1]));
      case "adds" -> Collections.nCopies(Integer.parseInt(a[2]), unhex(a[1])).forEach(key -> tx.add(key, 1));
      case "try" -> {
        try {
          step(tx, Arrays.copyOfRange(a, 1, a.length));
        } catch (RuntimeException failed) {
          say("got", List.of("caught"));
        }
      }
      case "bad" -> misuse(tx, a[1]);
      case "fan" -> IntStream.range(0, Integer.parseInt(a[2]))
          .mapToObj(worker -> readAndWrite(tx, unhex(a[1]).text() + worker + "/", Integer.parseInt(a[3]))).toList().forEach(CompletableFuture::join);
      case "stray" -> readAndWrite(tx, unhex(a[1]).text(), 1);
      default -> throw new ArithmeticException();
    }
  }

  private static void misuse(Transaction tx, String call) {
    String half = String.valueOf(Character.MIN_HIGH_SURROGATE);
    switch (call) {
      case "put" -> tx.put("a", half);
      case "get" -> tx.get(half);
      default -> tx.scan((Span) null);
    }
  }

  private static Lookup lookup(String index, String text, String limit) {
    Lookup all = Lookup.where(index, unhex(text).toString());
    return limit.equals("0") ? all : all.limit(Integer.parseInt(limit));
  }

  private static CompletableFuture<Void> readAndWrite(Transaction tx, String prefix, int rows) {
    return CompletableFuture.runAsync(() -> {
      tx.get(prefix);
      IntStream.range(0, rows).forEach(i -> tx.put(prefix + i, ""));
    }, THREADS);
  }

  private static List<?> measure(Client db, boolean gets, String prefix, int keys, int callers, long seconds) {
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    Supplier<List<Long>> caller = () -> {
      var took = new ArrayList<Long>();
      for (long began = System.nanoTime(); began < end; began = System.nanoTime()) {
        Bytes key = Bytes.of(prefix + ThreadLocalRandom.current().nextInt(keys));
        Objects.requireNonNull(gets ? db.get(key).orElseThrow() : db.update(tx -> tx.put(key, tx.getForUpdate(key).orElseThrow().value())));
        took.add((System.nanoTime() - began) / 1000);
      }
      return took;
    };
    var all = Stream.generate(() -> CompletableFuture.supplyAsync(caller, THREADS)).limit(callers).toList();
    List<Long> took = all.stream().flatMap(each -> each.join().stream()).sorted().toList();
    return List.of(took.size(), took.get(took.size() / 2), took.get((int) (took.size() * 99L / 100)));
  }
}
