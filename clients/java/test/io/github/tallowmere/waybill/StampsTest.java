package io.github.tallowmere.waybill;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StampsTest {
  @Test
  void noTimeLosesItsStampHoweverManyFollow() {
    var stamps = new Stamps();
    long last = 30L * Stamps.RECENT;
    var times = LongStream.iterate(10, time -> time <= last, time -> time + 10).boxed().toList();
    times.forEach(time -> stamps.keep(time, time < 100 ? "first" : "second"));
    times.forEach(time -> assertEquals(time < 100 ? "first" : "second", stamps.of(time)));
    LongStream.of(0, 95, last - 1).forEach(time -> assertEquals("", stamps.of(time)));
  }
}
