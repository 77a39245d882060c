import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Transaction } from "../src/index.js";
import { startCluster } from "./cluster.js";

const cluster = await startCluster();
after(cluster.stop);
const db = new Client(cluster.endpoints, { timeoutMs: 60_000 });

async function count(tx: Pick<Transaction, "get">, key: string): Promise<number> {
  return Number((await tx.get(key))?.value ?? 0);
}

const add = (key: string) => db.txn({ writes: [{ add: { key, delta: 1 } }] });
const increment = (key: string) => db.update(async (tx) => tx.put(key, String((await count(tx, key)) + 1)));

/** Runs work beside three callers that write without rest, and returns how often they did. */
async function beside(write: () => Promise<unknown>, work: () => Promise<unknown>): Promise<number> {
  let [writes, stop] = [0, false];
  const writers = Array.from({ length: 3 }, async () => {
    for (; !stop; writes++) await write();
  });
  await work().finally(() => ((stop = true), Promise.all(writers)));
  return writes;
}

for (const [name, write] of Object.entries({ add, increment })) {
  test(`a slow update gets through beside callers that ${name}, and loses none of their writes`, async () => {
    const writes = await beside(() => write(name), () => db.update(async (tx) => {
      const before = await count(tx, name);
      await sleep(150);
      tx.put(name, String(before + 1));
    }));
    assert.equal(await count(db, name), writes + 1);
  });
}

test("so does one that only reads the busy keys, late in its run, and it sees one snapshot", async () => {
  cluster.run("range", "split", "pair/b");
  const both = () => db.txn({ writes: ["pair/a", "pair/b"].map((key) => ({ add: { key, delta: 1 } })) });
  const seen: number[][] = [];
  await beside(both, () => db.update(async (tx) => {
    await tx.get("quiet");
    await sleep(50);
    const a = count(tx, "pair/a");
    await sleep(1);
    seen.push(await Promise.all([a, count(tx, "pair/b")]));
    await sleep(50);
  }));
  assert.deepEqual(seen.filter(([a, b]) => a !== b), []);
});

test("so do two that scan a busy span and write into it", async () => {
  let rows = 0;
  const census = (reverse: boolean) => db.update(async (tx) => {
    const found = await tx.scan({ prefix: "span/" }, { reverse });
    await sleep(100);
    tx.put(`span/census-${reverse}`, String(found.length));
  }).then(async ({ timestamp }) => {
    let found = 0;
    for await (const _ of db.scan({ prefix: "span/" }, { asOf: timestamp })) found++;
    assert.equal(await count(db, `span/census-${reverse}`), found - 1);
  });
  await beside(() => db.put(`span/${rows++}`, ""), () => Promise.all([census(false), census(true)]));
});

test("a snapshot stays where it is if a lock would move it past a change to what was read", async () => {
  const set = (value: string) => db.txn({ writes: ["left", "right"].map((key) => ({ put: { key, value } })) });
  await set("0");
  const seen: number[][] = [];
  await db.update(async (tx) => {
    const left = await count(tx, "left");
    if (seen.length < 2) await set(String(left + 1));
    seen.push([left, await count(tx, "right")]);
    tx.put("right", "done");
  });
  assert.deepEqual(seen, [[0, 0], [1, 1], [2, 2]]);
});

test("so does one that takes longer than any lock lasts", async () => {
  let runs = 0;
  const writes = await beside(() => add("long"), () => db.update(async (tx) => {
    const before = await count(tx, "long");
    await sleep(++runs < 3 ? 300 : 3400);
    tx.put("long", String(before + 1));
  }));
  assert.equal(await count(db, "long"), writes + 1);
});

test("locks that are refused cost an update nothing", async () => {
  const refused = new Client(cluster.endpoints, {
    fetch: async (url, init) => fetch(url, String(url).endsWith("/v1/lock") ? { ...init, body: '{"unknown":1}' } : init),
  });
  let runs = 0;
  await refused.update(async (tx) => {
    const before = await count(tx, "unlocked");
    if (++runs < 3) await add("unlocked");
    tx.put("unlocked", String(before + 1));
  });
  assert.deepEqual([runs, await count(db, "unlocked")], [3, 3]);
});

/** Runs work through a client that gives a node less time than a turn at the key "queue" takes to come. */
async function behindQueue(work: (hasty: Client) => Promise<unknown>): Promise<void> {
  const post = (path: string, body: unknown) => fetch(`http://${cluster.endpoints[0]}/v1/${path}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
  }).then((answer) => answer.json() as Promise<Record<string, unknown>>);
  let [turns, stop] = [0, false];
  // Unlike an update, these lock in their first run, so the queue never empties.
  const crowd = Array.from({ length: 30 }, async () => {
    while (!stop) {
      const owner = { id: String(++turns), since: `${Date.now()}000000`, conflicts: 3 };
      assert.equal((await post("lock", { owner, keys: [{ key: "queue" }] })).error, undefined);
      if (!stop) await sleep(50);
      assert.equal((await post("txn", { then: [{ put: { key: "queue", value: "1" } }], lock_owner: owner })).error, undefined);
    }
  });
  await sleep(1000);
  const hasty = new Client(cluster.endpoints, { nodeTimeoutMs: 400, timeoutMs: 20_000 });
  await work(hasty).finally(() => ((stop = true), Promise.all(crowd)));
}

test("a put keeps its place in a queue that is longer than a node may be silent", () => behindQueue((hasty) => hasty.put("queue", "0")));

test("so does an update, though its calls for the lock time out", () => behindQueue((hasty) => hasty.update(async (tx) => {
  const before = await count(tx, "queue");
  await sleep(150);
  tx.put("queue", String(before + 1));
})));

test("many keys are locked in several calls, each of which a node can answer in time", async () => {
  const asked: number[] = [];
  const watched = new Client(cluster.endpoints, {
    fetch: (url, init) => {
      const { keys } = JSON.parse(String(init?.body ?? "{}")) as { keys?: unknown[] };
      if (keys) asked.push(keys.length);
      return fetch(url, init);
    },
    nodeTimeoutMs: 30_000,
  });
  let runs = 0;
  await watched.update(async (tx) => {
    if (++runs < 3) await tx.get("many").then(() => add("many"));
    else await Promise.all(Array.from({ length: 1001 }, (_, i) => tx.get(`many/${i}`)));
    tx.put("many-read", "");
  });
  assert.deepEqual([...new Set(asked)], [1000, 1]);
});

// Bug 4066.
test("so does one that looks up, beside callers that change its result and a key that it reads later", async () => {
  cluster.run("index", "create", "by-depot", "--prefix", "truck/", "--on", "depot");
  let n = 0;
  const arrive = () => db.txn({ writes: [{ put: { key: `truck/${n++ % 50}`, value: '{"depot":7}' } }, { add: { key: "arrivals", delta: 1 } }] });
  const writes = await beside(arrive, () => db.update(async (tx) => {
    await tx.lookup({ index: "by-depot", equals: [7n] });
    await sleep(100);
    tx.put("arrivals", String((await count(tx, "arrivals")) + 1));
  }));
  assert.equal(await count(db, "arrivals"), writes + 1);
});
