import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client } from "../src/index.js";
import { startCluster } from "./cluster.js";

const cluster = await startCluster();
after(cluster.stop);
const db = new Client(cluster.endpoints);

test("a key's buffer may be refilled once a transaction's get has been called", async () => {
  await db.txn({ writes: ["1", "2"].map((key) => ({ put: { key, value: `of ${key}` } })) });
  const key = Buffer.alloc(1);
  const { value } = await db.update((tx) => Promise.all(["1", "2"].map((text) => tx.get(key.fill(text)))));
  assert.deepEqual(value.map((row) => row?.value), ["of 1", "of 2"]);
});

test("changing a returned row changes no pending write", async () => {
  await db.update(async (tx) => {
    tx.put("own", "kept");
    for (const row of [(await tx.get("own"))!, ...(await tx.scan({ prefix: "own" }))]) {
      row.keyBytes.fill(120);
      row.valueBytes.fill(120);
    }
  });
  assert.equal((await db.get("own"))?.value, "kept");
});

test("changing a returned row does not move where a scan or a feed goes on", async () => {
  const since = await db.now();
  await db.txn({ writes: ["row/1", "row/2"].map((key) => ({ put: { key, value: "v" } })) });
  const cutOnce = () => {
    let times = 1;
    return new Client([cluster.endpoints[0]!], {
      fetch: async (url, init) => {
        const real = await fetch(url, init);
        return times-- > 0 ? new Response((await real.text()).split("\n")[0] + "\n", real) : real;
      },
    });
  };
  const keys: string[] = [];
  const take = (row: { key: string; keyBytes: Uint8Array }) => {
    keys.push(row.key);
    row.keyBytes[4] = "9".charCodeAt(0);
  };
  for await (const row of cutOnce().scan({ prefix: "row/" })) take(row);
  for await (const change of cutOnce().changes({ prefix: "row/" }, { since })) if ("row" in change) take(change.row);
  assert.deepEqual(keys, ["row/1", "row/2", "row/1", "row/2"]);
});
