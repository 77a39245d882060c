import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, type ClientOptions, type Row, type Transaction, WaybillError } from "../src/index.js";
import { startCluster } from "./cluster.js";

const cluster = await startCluster();
after(cluster.stop);
cluster.run("range", "split", "account/2");
const db = new Client(cluster.endpoints);

async function keys(rows: AsyncIterable<Row> | Promise<Row[]>): Promise<string[]> {
  const all = [];
  for await (const row of await rows) all.push(row.key);
  return all;
}

async function increment(tx: Transaction, key: string, by = 1): Promise<void> {
  tx.put(key, String(Number((await tx.get(key))?.value ?? 0) + by));
}

/** Returns a client whose first few answers at a path are replaced, after the cluster has acted. */
function spoilt(path: string, times: number, spoil: (text: string, real: Response) => Response | Promise<Response>, options: ClientOptions = {}) {
  return new Client(cluster.endpoints, {
    ...options,
    fetch: async (url, init) => {
      const real = await fetch(url, init);
      return String(url).endsWith(path) && times-- > 0 ? spoil(await real.text(), real) : real;
    },
  });
}

const lose = () => Promise.reject(new Error("connection reset"));

// Bug 4025.
test("a large number is looked up exactly or not at all", async () => {
  cluster.run("index", "create", "by-code", "--prefix", "box/", "--on", "code");
  for (const more of [0n, 24n]) await db.put(`box/${more}`, `{"code":${2n ** 60n + more}}`);
  assert.deepEqual(await keys(db.lookup({ index: "by-code", equals: [2n ** 60n] })), ["box/0"]);
  assert.deepEqual((await db.update((tx) => keys(tx.lookup({ index: "by-code", atLeast: 2n ** 60n + 1n })))).value, ["box/24"]);
  await assert.rejects(keys(db.lookup({ index: "by-code", equals: [2 ** 60] })), { code: "invalid" });
});

test("two consumers share an import, and each resumes in the middle of it", async (t) => {
  const span = { prefix: "imported/" };
  const want = Array.from({ length: 70_000 }, (_, i) => `imported/${i}`);
  const dir = mkdtempSync(join(tmpdir(), "waybill-rows-"));
  t.after(() => rmSync(dir, { recursive: true }));
  writeFileSync(join(dir, "rows.jsonl"), want.map((key) => JSON.stringify({ key, value: "v" })).join("\n"));
  const start = await db.cursor(span);
  cluster.run("import", "run", join(dir, "rows.jsonl"));
  const got: string[] = [];
  async function readToCursor(part: string, cursor: string) {
    for await (const change of db.changes(span, { cursor, part })) {
      if ("row" in change) got.push(change.row.key);
      if (change.cursor) return change;
    }
    assert.fail("the changes ended without a cursor");
  }
  for (const part of ["1/2", "2/2"]) {
    let last = await readToCursor(part, start.cursor);
    assert.equal("row" in last, true);
    while ("row" in last) last = await readToCursor(part, last.cursor!);
  }
  assert.deepEqual(got.sort(), want.sort());
});

test("reads and writes, now and in the past", async () => {
  const first = await db.put("shipment/1", "packed");
  await db.put("shipment/1", "");
  assert.equal((await db.get("shipment/1"))?.value, "");
  assert.ok(BigInt(await db.delete("shipment/1")) <= BigInt(await db.now()));
  assert.equal(await db.get("shipment/1"), undefined);
  const old = await db.get("shipment/1", { asOf: first });
  assert.deepEqual([old?.value, old?.timestamp], ["packed", first]);
  await assert.rejects(db.get("k", { asOf: "1" }), (e: WaybillError) => e.code === "not_covered" && e.windows?.length === 1);
});

test("bytes and text come back as they went in", async () => {
  const key = Uint8Array.of(0xfe, 0xff);
  await db.put(key, "\ufeffné\n📦");
  for await (const row of db.scan({ prefix: key })) {
    assert.deepEqual([[...row.keyBytes], row.value], [[0xfe, 0xff], "\ufeffné\n📦"]);
    assert.throws(() => row.key);
    return;
  }
  assert.fail("the prefix found no row");
});

test("bad input is refused", async () => {
  for (const call of [() => db.put("", "v"), () => db.put("k", "\ud83d"), () => keys(db.scan({}, { limit: 0 })), () => db.txn({})]) {
    await assert.rejects(call, { code: "invalid" });
  }
  assert.throws(() => new Client([]), { code: "invalid" });
});

test("nothing that a caller gives is ignored", async () => {
  await db.put("given/1", "old");
  const put = { put: { key: "given/1", value: "new" } };
  // As JavaScript would call it.
  const untyped = db as any;
  for (const call of [
    () => keys(untyped.scan({ prefix: "given/", from: "given/2" })),
    () => keys(untyped.scan({ prefix: "given/", to: "given/1" })),
    () => keys(untyped.scan({ prefix: undefined })),
    () => keys(untyped.scan({ start: "given/2" })),
    () => keys(untyped.scan({}, { as_of: "-5m" })),
    () => untyped.get("given/1", { as_of: "-5m" }),
    () => untyped.get("given/1", "-5m"),
    () => untyped.get("given/1", { asOf: new Date("never") }),
    () => keys(untyped.scan({}, { asOf: NaN })),
    () => untyped.changes({}, { since: "-1s", until: new Date("never") }).next(),
    () => untyped.update((tx: any) => tx.scan({ prefix: "given/", from: "given/2" })),
    () => untyped.update((tx: any) => tx.scan({}, { asOf: "-5m" })),
    () => untyped.put("given/1", "new", { id: "once" }),
    () => untyped.put("given/1", Uint16Array.of(300)),
    () => untyped.txn({ get: ["given/1"], then: [put] }),
    () => untyped.txn({ if: [{ key: "given/2", absent: false }], writes: [put] }),
    () => untyped.txn({ if: [{ key: "given/2", value: "x", absent: true }], writes: [put] }),
    () => untyped.txn({ writes: [{ ...put, delete: { key: "given/2" } }] }),
    () => untyped.txn({ writes: [{ delete: { key: "given/1", value: "other" } }] }),
    () => untyped.txn({ writes: [{ add: { key: "given/n", delta: 2 ** 53 + 1 } }] }),
  ]) {
    await assert.rejects(call, { code: "invalid" }, String(call));
  }
  assert.equal((await db.get("given/1"))?.value, "old");
});

test("a one-shot transaction applies once under its ID", async () => {
  const claim = { if: [{ key: "claim", absent: true as const }], get: ["claim"] };
  const txn = { ...claim, id: "claim-1", writes: [{ put: { key: "claim", value: "me" } }, { add: { key: "claims", delta: 2n ** 60n + 1n } }] };
  const result = await db.txn(txn);
  assert.deepEqual([result.gets, result.counters], [[undefined], [2n ** 60n + 1n]]);
  assert.deepEqual(await db.txn(txn), result);
  assert.deepEqual(await db.txnStatus("claim-1"), { state: "committed", timestamp: result.timestamp });
  await assert.rejects(db.txn(claim), { code: "condition_failed" });
  await assert.rejects(db.txn({ id: "claim-1", writes: [{ delete: { key: "claim" } }] }), { code: "id_reused" });
});

test("concurrent transfers across ranges lose nothing", async () => {
  await Promise.all(Array.from({ length: 12 }, () =>
    db.update((tx) => Promise.all([increment(tx, "account/1", -5), increment(tx, "account/2", 5)]))));
  const { value } = await db.update((tx) => tx.scan({ prefix: "account/" }));
  assert.deepEqual(value.map((row) => row.value), ["-60", "60"]);
});

test("a scan in a transaction sees its writes, and conflicts only as far as it read", async () => {
  await db.update((tx) => ["b", "d", "f", "h"].forEach((k) => tx.put(`q/${k}`, k)));
  const runsWhenOtherWrites = async (other: string, reverse: boolean) => {
    let runs = 0;
    await db.update(async (tx) => {
      await tx.scan({ prefix: "q/" }, { limit: 1, reverse });
      if (++runs === 1) await db.put(other, "");
      tx.put("out", "");
    });
    await db.delete(other);
    return runs;
  };
  for (const [other, reverse, runs] of [["q/a", false, 2], ["q/c", false, 1], ["q/i", true, 2], ["q/g", true, 1]] as const) {
    assert.equal(await runsWhenOtherWrites(other, reverse), runs, other);
  }
  await db.update(async (tx) => {
    tx.delete("q/b");
    tx.put("q/e", "e");
    assert.equal(await tx.get("q/b"), undefined);
    assert.deepEqual(await keys(tx.scan({ prefix: "q/" }, { limit: 3 })), ["q/d", "q/e", "q/f"]);
    assert.deepEqual(await keys(tx.scan({ from: "q/", to: "q/f" }, { reverse: true })), ["q/e", "q/d"]);
  });
});

test("a function that throws writes nothing, nor does one that writes late", async () => {
  await assert.rejects(db.update((tx) => {
    tx.put("never", "v");
    throw new RangeError();
  }), RangeError);
  const { value: leaked } = await db.update((tx) => ({ tx }));
  assert.throws(() => leaked.tx.put("never", "v"), { code: "invalid" });
  assert.equal(await db.get("never"), undefined);
});

test("a function that throws because its snapshot was not fresh runs again", async () => {
  const early = await db.now();
  await db.put("owner", "me");
  // The first read's range has a slow clock.
  const slow = spoilt("/v1/get", 1, (text, real) => new Response(JSON.stringify({ ...JSON.parse(text), read_timestamp: early }) + "\n", real));
  await slow.update(async (tx) => {
    await tx.get("account/");
    assert.ok(await tx.get("owner"));
  });
});

test("a commit whose answer is lost applies once, and its function does not run again", async () => {
  let runs = 0;
  for (const spoil of [lose, () => new Response("<html>Bad gateway\n", { status: 502 }), () => new Response("")]) {
    await spoilt("/v1/txn", 2, spoil).update((tx) => (runs++, increment(tx, "once")));
  }
  assert.deepEqual([runs, (await db.get("once"))?.value], [3, "3"]);
});

test("a refusal after a lost answer leaves the outcome unknown", async () => {
  let answers = 0;
  const full = ({ headers }: Response) => new Response(`{"error":{"code":"disk_full","message":"full"}}\n`, { status: 507, headers });
  const error = await spoilt("/v1/txn", 2, (_, real) => (answers++ ? full(real) : lose())).put("doubt", "v").catch((e) => e);
  assert.ok(error instanceof WaybillError && error.code === "outcome_unknown");
  assert.equal((await db.txnStatus(error.id!)).state, "committed");
  await assert.rejects(spoilt("/v1/txn", Infinity, lose, { timeoutMs: 300 }).put("doubt", "v"), { code: "outcome_unknown" });
  await assert.rejects(db.put("unsent", "v", { signal: AbortSignal.abort() }), { name: "AbortError" });
});

test("a snapshot that history has passed runs again, unless an earlier copy of its commit is unanswered", async () => {
  let runs = 0;
  const ancient = (text: string, real: Response) => new Response(JSON.stringify({ ...JSON.parse(text), read_timestamp: "1" }) + "\n", real);
  await spoilt("/v1/get", 1, ancient).update((tx) => (runs++, increment(tx, "outlived")));
  assert.deepEqual([runs, (await db.get("outlived"))?.value], [2, "1"]);

  // The first copy commits unheard, and the second is refused as the cluster would once history has moved on.
  let copies = 0;
  const late = new Client(cluster.endpoints, {
    fetch: async (url, init) => {
      if (!String(url).endsWith("/v1/txn")) return fetch(url, init);
      if (copies++ === 0) return fetch(url, init).then(lose);
      return fetch(url, { ...init, body: JSON.stringify({ ...JSON.parse(init!.body as string), id: undefined, read_timestamp: "1" }) });
    },
    timeoutMs: 5000,
  });
  await assert.rejects(late.update((tx) => (runs++, increment(tx, "outlived"))), { code: "outcome_unknown" });
  assert.deepEqual([runs, (await db.get("outlived"))?.value], [3, "2"]);
});

test("a scan that is cut short goes on in the same snapshot", async () => {
  const all = ["s/1", "s/2", "s/3", "s/4"];
  const firstLine = async (text: string, real: Response) => {
    await db.put("s/2x", "too late");
    return new Response(text.slice(0, text.indexOf("\n") + 3), { headers: real.headers });
  };
  for (const [options, want] of [[{}, all], [{ reverse: true, limit: 3 }, ["s/4", "s/3", "s/2"]]] as const) {
    await db.update((tx) => (all.forEach((k) => tx.put(k, "")), tx.delete("s/2x")));
    assert.deepEqual(await keys(spoilt("/v1/scan", 2, firstLine).scan({ prefix: "s/" }, options)), want);
  }
});

test("endpoints of two clusters never split callers", async (t) => {
  const other = await startCluster();
  t.after(other.stop);
  const id = (JSON.parse(String(cluster.run("status", "--json"))) as { cluster: string }).cluster;
  const mixed = [other.endpoints[0]!, ...cluster.endpoints.slice(1)];
  await new Client(mixed).put("stray", "unnamed").catch((error: WaybillError) => assert.equal(error.code, "refused"));
  await assert.rejects(new Client(other.endpoints, { cluster: id }).put("stray", "wrong"), { code: "refused" });
  const onlyTheStray: typeof fetch = (url, init) => (String(url).includes(mixed[0]!) ? fetch(url, init) : lose());
  await assert.rejects(new Client(mixed, { fetch: onlyTheStray, timeoutMs: 1000 }).put("stray", "alone"), /may be another cluster/);
  await new Client(mixed, { cluster: id }).put("stray", "named");
  assert.equal((await db.get("stray"))?.value, "named");
  assert.equal(await new Client(other.endpoints).get("stray"), undefined);
});

test("changes that are cut short go on with no gap and no repeat, and can be followed", async () => {
  const since = await db.now();
  for (const [key, value] of [["c/2", "1"], ["c/1", "2"], ["c/2", "3"], ["c/3", "4"]]) await db.put(key!, value!);
  await db.delete("c/1");
  const firstLine = (text: string, real: Response) => new Response(text.slice(0, text.indexOf("\n") + 3), { headers: real.headers });
  const seen: string[] = [];
  let resolved = since;
  for await (const change of spoilt("/v1/changes", 2, firstLine).changes({ prefix: "c/" }, { since })) {
    if ("resolved" in change) resolved = change.resolved;
    else seen.push(`${change.row.key}=${change.deleted ? "gone" : change.row.value}`);
  }
  assert.deepEqual(seen, ["c/1=2", "c/1=gone", "c/2=1", "c/2=3", "c/3=4"]);

  const written = db.put("c/4", "5");
  for await (const change of db.changes({ prefix: "c/" }, { since: resolved, follow: true })) {
    if ("resolved" in change) continue;
    assert.deepEqual([change.row.key, change.row.timestamp], ["c/4", await written]);
    break;
  }
});

test("calls go on when a node hangs, and when it dies", async () => {
  const { pid } = cluster.nodes[0]!;
  for (const signal of ["SIGSTOP", "SIGKILL"]) {
    process.kill(pid, signal);
    await new Client(cluster.endpoints, { nodeTimeoutMs: 2000, timeoutMs: 60_000 }).update((tx) => increment(tx, "failover"));
  }
  assert.equal((await db.get("failover"))?.value, "2");
  await assert.rejects(new Client(cluster.endpoints.slice(0, 1), { timeoutMs: 2000 }).get("k"), { code: "unavailable" });
});

test("getMany and count read one snapshot", async () => {
  const asOf = (await db.txn({ writes: ["many/a", "many/b"].map((key) => ({ put: { key, value: key } })) })).timestamp;
  await db.delete("many/a");
  const wanted = ["many/b", "account/0/absent", "many/a"];
  assert.deepEqual((await db.getMany(wanted)).map((row) => row?.value), ["many/b", undefined, undefined]);
  assert.deepEqual((await db.getMany(wanted, { asOf })).map((row) => row?.value), ["many/b", undefined, "many/a"]);
  assert.deepEqual([await db.count({ prefix: "many/" }), await db.count({ prefix: "many/" }, { asOf })], [1, 2]);
});

test("a transaction's reads see its adds, and an add alone does not conflict", async () => {
  await db.put("sum/a", "5");
  const { value } = await db.update(async (tx) => {
    tx.add("sum/a", 2);
    tx.add("sum/a", 1n);
    tx.put("sum/b", "10");
    tx.add("sum/b", -1);
    tx.delete("sum/c");
    tx.add("sum/c", 4);
    tx.add("sum/d", 6);
    const many = await tx.getMany(["sum/d", "sum/none", "sum/b", "sum/a"]);
    return [(await tx.get("sum/a"))?.value, many.map((row) => row?.value), (await tx.scan({ prefix: "sum/" }, { limit: 3 })).map((row) => row.value)];
  });
  assert.deepEqual(value, ["8", ["6", undefined, "9", "8"], ["8", "9", "4"]]);
  let runs = 0;
  await db.update(async (tx) => {
    await tx.get("sum/b");
    tx.add("sum/a", 1);
    if (runs++ === 0) await db.put("sum/a", "100");
  });
  assert.deepEqual([runs, (await db.getMany(["sum/a", "sum/b", "sum/c", "sum/d"])).map((row) => row?.value)], [1, ["101", "9", "4", "6"]]);
  await assert.rejects(db.update((tx) => (tx.put("sum/e", "text"), tx.add("sum/e", 1))), { code: "invalid" });
  await assert.rejects(db.update((tx) => tx.add("sum/e", 2n ** 63n)), { code: "invalid" });
});

test("a transaction runs again if any of many keys that it has read changes", async () => {
  let runs = 0;
  const { value } = await db.update(async (tx) => {
    const rows = await tx.getMany(["many/a", "many/b"]);
    if (++runs < 3) await db.put("many/b", String(runs));
    tx.put("many/a", "written");
    return rows[1]?.value;
  });
  assert.deepEqual([runs, value], [3, "2"]);
});

test("a view reads one snapshot, and cannot write", async () => {
  await db.put("view/a", "before");
  const { value } = await db.view(async (tx) => {
    await db.put("view/a", "after");
    return [(await tx.get("view/a"))?.value, (await tx.getMany(["view/a"]))[0]?.value, (await tx.scan({ prefix: "view/" }))[0]?.value];
  });
  assert.deepEqual(value, ["before", "before", "before"]);
  await assert.rejects(db.view((tx) => (tx as Transaction).put("view/a", "never")), { code: "invalid" });
});
