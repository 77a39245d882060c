import assert from "node:assert/strict";
import { test } from "node:test";
import { recentTimes, Stamps } from "../src/stamps.js";

test("no time loses its stamp, however many follow", () => {
  const stamps = new Stamps();
  const times = Array.from({ length: 3 * recentTimes }, (_, i) => 10 * (i + 1));
  for (const time of times) stamps.keep(String(time), time < 100 ? "first" : "second");
  for (const time of times) assert.equal(stamps.of(String(time)), time < 100 ? "first" : "second");
  for (const time of [undefined, "-5m", "95", String(times.at(-1)! - 1)]) assert.equal(stamps.of(time), undefined);
});
