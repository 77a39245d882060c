import { WaybillError } from "./error.js";

/** Where a request names the cluster that it expects, and an answer the cluster that gave it. */
export const clusterHeader = "waybill-cluster";

/** How long silent nodes have to disagree, once half of the endpoints have named one cluster. */
const dissentMs = 100;

const advice = "correct the list, or name the cluster that you mean with the `cluster` option";

/**
 * Returns the cluster that several endpoints mean. All that answer must agree, and they must be at least half of
 * the list, since the one stray address may be the only one that answers.
 */
export async function findCluster(urls: URL[], send: typeof fetch, patienceMs: number, signal?: AbortSignal): Promise<string> {
  const stop = new AbortController();
  const timers = [setTimeout(() => stop.abort(), Math.max(patienceMs, dissentMs))];
  const answers: { url: URL; cluster: string }[] = [];
  const [asked] = await Promise.allSettled(urls.map(async (url) => {
    const response = await send(new URL("/ready", url), { redirect: "manual", signal: signal ? AbortSignal.any([signal, stop.signal]) : stop.signal });
    const cluster = response.headers.get(clusterHeader);
    if (cluster && 2 * answers.push({ url, cluster }) >= urls.length) timers.push(setTimeout(() => stop.abort(), dissentMs));
    const text = await response.text();
    if (!cluster) throw notANode(response, text);
  }));
  timers.forEach(clearTimeout);

  const [first] = answers;
  const other = answers.find((a) => a.cluster !== first?.cluster);
  if (!first) {
    const cause = asked?.status === "rejected" ? `: ${explain(asked.reason).text}` : "";
    throw withAdvice(new WaybillError({ code: "unavailable", message: `no node of a cluster answers at ${urls.map((u) => u.host).join(", ")}${cause}` }));
  }
  if (other) {
    const message = `the listed nodes belong to different clusters, ${first.url.host} to ${first.cluster} and ${other.url.host} to ${other.cluster}: ${advice}`;
    throw new WaybillError({ code: "refused", message });
  }
  if (2 * answers.length < urls.length) {
    const message = `${first.url.host} belongs to cluster ${first.cluster}, but most of the listed nodes do not answer, and may be another cluster: start them, or ${advice}`;
    throw new WaybillError({ code: "unavailable", message });
  }
  return first.cluster;
}

/** The failure of an answer that names no cluster. */
export function notANode(response: Response, text: string): Error {
  return new Error(`status ${response.status} without the header ${clusterHeader}: ${text.trim().slice(0, 200)}`);
}

/** Says what a failure of fetch comes to. */
export function explain(failure: unknown): { code: string; text: string } {
  const inner = ((failure as Error | undefined)?.cause ?? failure) as NodeJS.ErrnoException | undefined;
  const code = String(inner?.code ?? "");
  return { code, text: inner?.message || code };
}

/** Adds to the failure of a client that no node has ever answered, since its settings may be the cause. */
export function withAdvice({ code, message }: WaybillError): WaybillError {
  const hint = "if the nodes are up, check that these are their --http addresses, and that certsDir suits them";
  return new WaybillError({ code, message: code === "unavailable" && !message.endsWith(hint) ? `${message}; ${hint}` : message });
}
