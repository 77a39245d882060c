package io.github.tallowmere.waybill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class KeysTest {
  @Test
  void keysAreThoseOfAllClients() throws IOException {
    for (String line : Files.readAllLines(Path.of("../keys.tsv")).stream().skip(1).toList()) {
      String[] fields = line.split("\t");
      Object[] more = Arrays.stream(fields).skip(2).map(f -> f.startsWith("n") ? (Object) Long.valueOf(f.substring(2)) : f.substring(2)).toArray();
      assertEquals(Bytes.of(fields[0]), Keys.of(fields[1].substring(2), more));
      assertEquals(Span.prefix(fields[0] + "/"), Keys.under(fields[1].substring(2), more));
      var texts = Arrays.stream(fields).skip(1).map(f -> "0".repeat(f.startsWith("n") ? 22 - f.length() : 0) + f.substring(2));
      assertEquals(texts.toList(), Keys.parts(Bytes.of(fields[0])));
    }
  }

  @Test
  void otherPartsAndKeysAreRefused() {
    for (Object part : new Object[] {-1, 1.5, null, "\ud83d"}) {
      assertThrows(WaybillException.class, () -> Keys.of("ev", "a", part));
    }
    for (String key : new String[] {"100%", "%ff"}) {
      assertThrows(WaybillException.class, () -> Keys.parts(Bytes.of(key)));
    }
  }
}
