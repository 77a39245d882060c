import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

/** Builds waybill and starts three nodes on loopback, with TLS if given a directory for the certificates. */
export async function startCluster(certsDir?: string) {
  const dir = mkdtempSync(join(tmpdir(), "waybill-ts-"));
  const binary = join(dir, "waybill");
  execFileSync("go", ["build", "-o", binary, "github.com/tallowmere/waybill/cmd/waybill"], { stdio: "inherit" });
  const tls = certsDir ? ["--certs-dir", certsDir] : [];
  if (certsDir) execFileSync(binary, ["cert", "create", ...tls]);
  const dev = spawn(binary, ["dev", ...tls, "--nodes", "3", "--dir", join(dir, "cluster"), "--port", "0"], { stdio: "ignore" });
  const exited = once(dev, "exit");
  const description = join(dir, "cluster", "cluster.json");
  while (!existsSync(description)) {
    if (dev.exitCode !== null) throw new Error(`waybill dev exited with ${dev.exitCode}; see ${dir}`);
    await sleep(50);
  }
  const { nodes } = JSON.parse(readFileSync(description, "utf8")) as { nodes: { address: string; http: string; pid: number }[] };
  return {
    nodes,
    endpoints: nodes.map((n) => n.http),
    run: (...args: string[]) => execFileSync(binary, [...(args.includes("--certs-dir") ? [] : tls), ...args, "--endpoints", nodes[0]!.address]),
    async stop() {
      dev.kill("SIGINT");
      await exited;
      rmSync(dir, { recursive: true });
    },
  };
}
