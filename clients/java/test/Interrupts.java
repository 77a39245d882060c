import io.github.tallowmere.waybill.Client;
import io.github.tallowmere.waybill.Txn;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A scene of test/clients: an interrupt comes while a function gives way to a conflict. The argument is a prefix for its keys. */
final class Interrupts {
  private interface Resource extends AutoCloseable {
    @Override
    void close();
  }

  private Interrupts() {}

  @SuppressWarnings("try")
  public static void main(String[] arguments) {
    try (Client db = Client.builder(System.getenv("WAYBILL_ENDPOINTS")).build()) {
      expect(false, db, arguments[0] + "suppressed", conflict -> {
        try (Resource closing = Interrupts::interruptedWait) {
          conflict.run();
        }
      });
      expect(false, db, arguments[0] + "io", finishingWith(Interrupts::interruptedRead));
      expect(true, db, arguments[0] + "worker",
          finishingWith(() -> CompletableFuture.runAsync(Interrupts::interruptedWait, Interrupts::start).join()));
      Runnable view = () -> db.view(tx -> {
        interruptedWait();
        return null;
      });
      expect(true, db, arguments[0] + "view", finishingWith(() -> CompletableFuture.runAsync(view, Interrupts::start).join()));
      expect(true, db, arguments[0] + "timeout", finishingWith(() -> {
        throw new UncheckedIOException(new InterruptedIOException("timeout"));
      }));
    }
    System.out.println("done");
  }

  private static void expect(boolean commits, Client db, String key, Consumer<Runnable> firstRun) {
    try {
      db.update(tx -> {
        if (tx.get(key + "/a").isEmpty()) {
          db.exec(new Txn().put(key + "/a", "").put(key + "/b", ""));
          firstRun.accept(() -> tx.getForUpdate(key + "/b"));
        }
        return tx.put(key, "");
      });
    } catch (RuntimeException thrown) {
      if (!Thread.interrupted()) {
        System.out.println(key + " failed with no interrupt: " + thrown);
      }
    }
    if (db.get(key).isPresent() != commits) {
      System.out.println(key + (commits ? " has not committed" : " has committed"));
    }
  }

  private static Consumer<Runnable> finishingWith(Runnable cleanUp) {
    return conflict -> {
      try {
        conflict.run();
      } finally {
        cleanUp.run();
      }
    };
  }

  private static void start(Runnable work) {
    new Thread(work).start();
  }

  private static void interruptedWait() {
    Thread.currentThread().interrupt();
    try {
      Thread.sleep(Long.MAX_VALUE);
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException(interrupted);
    }
  }

  private static void interruptedRead() {
    Thread.currentThread().interrupt();
    try (var pipe = new PipedInputStream(new PipedOutputStream())) {
      pipe.read();
    } catch (IOException interrupted) {
      throw new UncheckedIOException(interrupted);
    }
  }
}
