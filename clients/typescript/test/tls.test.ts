import assert from "node:assert/strict";
import { subscribe, unsubscribe } from "node:diagnostics_channel";
import { mkdtempSync, rmSync } from "node:fs";
import type { ClientRequest } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client } from "../src/index.js";
import { startCluster } from "./cluster.js";

const dir = mkdtempSync(join(tmpdir(), "waybill-certs-"));
const cluster = await startCluster(join(dir, "authority"));
after(async () => {
  await cluster.stop();
  rmSync(dir, { recursive: true });
});

function clientWithRole(role: string, endpoints = cluster.endpoints): Client {
  cluster.run("cert", "create", "--role", role, "--out", join(dir, role));
  return new Client(endpoints, { certsDir: join(dir, role) });
}

test("a client reads and writes as far as its role allows", async () => {
  const [writer, reader] = [clientWithRole("write"), clientWithRole("read")];
  const large = "x".repeat(500_000);
  await writer.update(async (tx) => {
    assert.equal(await tx.get("a"), undefined);
    for (const key of "abcdefgh") tx.put(key, large);
  });
  let rows = 0;
  for await (const row of reader.scan({})) rows += Number(row.value === large);
  assert.equal(rows, 8);
  for await (const _ of reader.scan({})) break;
  await assert.rejects(reader.put("a", ""), { code: "permission_denied" });
  assert.equal((await reader.get("a"))?.value, large);
});

test("calls share a connection", async () => {
  // With several nodes, a get that a busy machine makes late is hedged, and that takes connections of its own.
  const db = clientWithRole("read", cluster.endpoints.slice(0, 1));
  await db.get("absent");
  const sockets = new Set<unknown>();
  subscribe("http.client.response.finish", (message) => sockets.add((message as { request: { socket: unknown } }).request.socket));
  for (let i = 0; i < 20; i++) await db.get("absent");
  assert.ok(sockets.size >= 1 && sockets.size <= 2, `${sockets.size} connections`);
});

test("a cluster under another authority is not trusted", async () => {
  const certsDir = join(dir, "other");
  cluster.run("cert", "create", "--certs-dir", certsDir);
  await assert.rejects(new Client(cluster.endpoints, { certsDir, timeoutMs: 1000 }).get("a"), { code: "unavailable", message: /certificate/ });
  assert.throws(() => new Client(cluster.endpoints, { certsDir: join(dir, "none") }), { code: "invalid" });
  assert.throws(() => new Client([`http://${cluster.endpoints[0]}`], { certsDir }), { code: "invalid" });
});

test("a burst of calls makes few handshakes at a time", async () => {
  const db = clientWithRole("write");
  await db.put("burst", "");
  let [open, most] = [0, 0];
  const count = (message: unknown) => {
    const { request } = message as { request: ClientRequest };
    if (request.reusedSocket) return;
    most = Math.max(most, ++open);
    request.socket!.once("secureConnect", () => open--);
  };
  subscribe("http.client.request.start", count);
  await Promise.all(Array.from({ length: 1000 }, (_, i) => db.put(`burst/${i}`, "")));
  unsubscribe("http.client.request.start", count);
  assert.ok(most >= 1 && most <= 32, `${most} handshakes at once`);
});
