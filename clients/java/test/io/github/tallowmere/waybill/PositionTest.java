package io.github.tallowmere.waybill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import waybill.v1.Kv;

/** What no scene can stage: a period that comes differently when it is read again (bug 254). */
class PositionTest {
  private final Position position = new Position(Kv.ChangesRequest.newBuilder().setSince(1).setFollow(true));

  private static Kv.ChangesResponse versions(String... keys) {
    var response = Kv.ChangesResponse.newBuilder();
    List.of(keys).forEach(key -> response.addVersionsBuilder().setKey(Bytes.of(key).data).setTimestamp(7));
    return response.build();
  }

  @BeforeEach
  void cut() {
    position.take(versions("a", "b"));
    assertEquals(Kv.ChangesRequest.newBuilder().setSince(1).setResolving(7).build(), position.resume());
  }

  @Test
  void theSameGoesOn() {
    assertEquals(List.of(new Change.Version(Bytes.of("c"), Optional.of(Bytes.EMPTY), 7, 0, "")), position.take(versions("a", "b", "c")));
  }

  @Test
  void otherVersionsAreALoss() {
    assertEquals(Code.NOT_COVERED, assertThrows(WaybillException.class, () -> position.take(versions("a", "c"))).code());
  }

  @Test
  void fewerVersionsAreALoss() {
    position.take(versions("a"));
    var end = Kv.ChangesResponse.newBuilder().setResolved(7).setCursor("next").build();
    assertEquals(Code.NOT_COVERED, assertThrows(WaybillException.class, () -> position.take(end)).code());
  }
}
