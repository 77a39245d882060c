import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";

const version = JSON.stringify({ key: "k", value: "a b", timestamp: "2" }) + "\n";

/** Waits at a stand-in for a node, which gives each request a beat and then the next of some answers. It returns how many were used. */
async function waitAt(t: TestContext, ...answers: ((to: ServerResponse) => unknown)[]): Promise<number> {
  let asked = 0;
  const server = createServer((_, to) => {
    to.writeHead(200, { "content-type": "application/json", "waybill-cluster": "0123456789abcdef" }).write(" ");
    answers[asked++]!(to);
  }).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const db = new Client([`127.0.0.1:${(server.address() as AddressInfo).port}`], { nodeTimeoutMs: 1000 });
  assert.equal((await db.wait("k", "1", { timeoutMs: 60_000 }))?.row.value, "a b");
  return asked;
}

test("a wait", { concurrency: true }, async (t) => {
  const reads = t.mock.method(ReadableStreamDefaultReader.prototype, "read");
  await Promise.all([
    t.test("stays at a node that beats, and takes a space within the answer for no beat", async (t) => {
      const used = await waitAt(t, async (to) => {
        for (let i = 0; i < 500; i++) await sleep(10).then(() => to.write(" "));
        for (const piece of version.split(/( )/)) await sleep(20).then(() => to.write(piece));
        to.end();
      });
      assert.equal(used, 1);
    }),
    t.test("asks again if its node falls silent", async (t) => assert.equal(await waitAt(t, () => {}, (to) => to.end(version)), 2)),
    t.test("asks again if its connection is cut", async (t) => assert.equal(await waitAt(t, (to) => sleep(50).then(() => to.destroy()), (to) => to.end(version)), 2)),
  ]);
  assert.ok(reads.mock.callCount() < 50, "beats must not pass through a web stream, which makes too much garbage");
});
