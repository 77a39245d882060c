package io.github.tallowmere.waybill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;

/** Values in lookups (bug 4025). */
class LookupTest {
  @Test
  void largeNumbersAreExactOrRefused() {
    assertEquals("1152921504606846976", Lookup.where("by-code", 1L << 60).request.getEquals(0));
    assertThrows(WaybillException.class, () -> Lookup.where("by-code", 0x1p60));
    assertThrows(WaybillException.class, () -> Lookup.where("by-code").below(-0x1p30f));
  }
}
