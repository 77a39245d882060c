import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type ClientOptions } from "../src/index.js";
import { startCluster } from "./cluster.js";

const cluster = await startCluster();
after(cluster.stop);
const db = new Client(cluster.endpoints);
/** The client as JavaScript sees it. */
const untyped: any = db;

// Bug 1314.
for (const [name, call] of Object.entries({
  "a null ID": () => untyped.txn({ id: null, writes: [{ add: { key: "paid", delta: 1 } }] }),
  "a null cursor": () => untyped.changes({}, { cursor: null, follow: true }).next(),
  "a null time": () => untyped.get("a", { asOf: null }),
  "a null bound": () => untyped.count({ from: "a", to: null }),
  "null conditions": () => untyped.txn({ if: null, writes: [{ delete: { key: "a" } }] }),
  "a span that was not awaited": () => untyped.count(Promise.resolve({ prefix: "a" })),
  "a signal in place of the options": () => untyped.get("a", new AbortController().signal),
  "an option of a transaction's get": () => untyped.update((tx: any) => tx.get("a", { asOf: "-1s" })),
  "an empty cluster": async () => new Client(cluster.endpoints, { cluster: "" }),
})) {
  test(`${name} is refused`, () => assert.rejects(call(), { code: "invalid" }));
}

// Bug 1383.
test("a time limit is any number above zero", async () => {
  for (const ms of ["5000", NaN, 0, -1]) {
    for (const option of ["timeoutMs", "nodeTimeoutMs"]) assert.throws(() => new Client(cluster.endpoints, { [option]: ms }), { code: "invalid" });
  }
  const { client, paths } = watched({ timeoutMs: Infinity, nodeTimeoutMs: Infinity }, () => sleep(20));
  await client.put("endless", "", { signal: AbortSignal.timeout(20_000) });
  assert.equal(paths.filter((path) => path === "/v1/txn").length, 1);
});

/** Returns a client, and the paths that it has asked for. Each request first waits for `before`. */
function watched(options: ClientOptions, before?: (url: URL) => unknown) {
  const paths: string[] = [];
  const send: typeof fetch = async (url, init) => (paths.push((url as URL).pathname), await before?.(url as URL), fetch(url, init));
  return { client: new Client(cluster.endpoints, { ...options, fetch: send }), paths };
}

// Bug 1380.
test("an update's timeout also bounds its scans", async () => {
  const { client, paths } = watched({ timeoutMs: 200 });
  await assert.rejects(client.update(async (tx) => (await sleep(250), tx.scan({}))), { code: "unavailable" });
  assert.deepEqual(paths, []);
});

// Bug 1381.
test("a caller's abort moves no other call", async () => {
  const hosts = new Set<string>();
  const { client } = watched({ nodeTimeoutMs: 60_000 }, (url) => url.pathname !== "/ready" && hosts.add(url.host));
  const page = new AbortController();
  const reason = new Error("the page was closed");
  await assert.rejects(async () => {
    for await (const _ of client.changes({}, { follow: true, signal: page.signal })) page.abort(reason);
  });
  await client.now();
  assert.equal(hosts.size, 1);
  await assert.rejects(client.now({ signal: page.signal }), (error) => error === reason);
});

// Bug 1381.
test("refusals do not send calls back to a node that hangs", async () => {
  const asked: string[] = [];
  const answer = (json: object, status: number) => new Response(JSON.stringify(json) + "\n", { status, headers: { "waybill-cluster": "1" } });
  const send: typeof fetch = async (url) => {
    const { host, pathname } = url as URL;
    if (pathname !== "/ready") asked.push(host);
    if (host === "hung") return new Promise(() => {});
    return asked.length < 6 ? answer({ error: { code: "overloaded", message: "" } }, 429) : answer({ timestamp: "1" }, 200);
  };
  await new Client(["hung", "b", "c"], { cluster: "1", nodeTimeoutMs: 1000, fetch: send }).now();
  assert.deepEqual(asked, ["hung", "b", "c", "b", "c", "b"]);
});

const keepsCounts: typeof fetch = async (url) => {
  const { host, pathname } = url as URL;
  if (host === "cut-off" && pathname === "/v1/count") return new Promise(() => {});
  return new Response('{"timestamp":"1","rows":1}\n', { headers: { "waybill-cluster": "1" } });
};

// Bug 2967.
test("a silent node is left well before the node timeout while another answers", async () => {
  const client = new Client(["cut-off", "sound"], { cluster: "1", timeoutMs: 4000, nodeTimeoutMs: 5000, fetch: keepsCounts });
  assert.equal(await client.count({}), 1);
});

// Bug 1370. Even a fifth of this node timeout outlasts the call.
test("a node that uses up a call's time is left, though it answers others", async () => {
  const client = new Client(["cut-off", "sound"], { cluster: "1", timeoutMs: 2000, nodeTimeoutMs: 25_000, fetch: keepsCounts });
  await Promise.all([assert.rejects(client.count({}), { code: "unavailable" }), client.now()]);
  assert.equal(await client.count({}), 1);
});

// Bug 1382.
test("a cursor can be had as of a time", async () => {
  const span = { prefix: "then/" };
  const asOf = await db.put("then/1", "");
  await db.put("then/2", "");
  const start = await db.cursor(span, { asOf });
  const keys = [];
  for await (const change of db.changes(span, { cursor: start.cursor })) if ("row" in change) keys.push(change.row.key);
  assert.deepEqual([start.asOf, keys], [asOf, ["then/2"]]);
  assert.match((await db.cursor(span, { asOf: "-1ms" })).asOf, /^\d+$/);
});

test("the wrong port is named, and leaves no doubt about a write", async () => {
  await assert.rejects(new Client([cluster.nodes[0]!.address], { timeoutMs: 1000 }).put("a", ""), { code: "unavailable", message: /--http/ });
});

// Bug 1767.
test("an update that conflicts until its time is up is unavailable", async () => {
  const conflicting: typeof fetch = async () =>
    new Response(JSON.stringify({ error: { code: "conflict", message: "it has changed" } }) + "\n", { status: 409, headers: { "waybill-cluster": "1" } });
  const client = new Client([cluster.endpoints[0]!], { fetch: conflicting, timeoutMs: 300 });
  await assert.rejects(client.update((tx) => tx.put("k", "v")), { code: "unavailable" });
});

// Bug 1771.
test("a scan waits while its node beats, but only until its time is up", async () => {
  const scan = async (beats: number, timeoutMs: number) => {
    async function* answer() {
      for (let i = 0; i < beats; i++) yield sleep(10, Buffer.from(" "));
      yield Buffer.from('{"read_timestamp":"7"}\n{"key":"a","value":"1"}\n{"done":true}\n');
    }
    const headers = { "waybill-cluster": "1", "content-type": "application/json" };
    const keys: string[] = [];
    const client = new Client([cluster.endpoints[0]!], { fetch: async () => new Response(answer() as any, { headers }), timeoutMs });
    for await (const row of client.scan({})) keys.push(row.key);
    return keys;
  };
  assert.deepEqual(await scan(3, 30_000), ["a"]);
  await assert.rejects(scan(Infinity, 300), { code: "unavailable" });
});
