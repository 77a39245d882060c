import { setTimeout as sleep } from "node:timers/promises";
import { clusterHeader, findCluster } from "./cluster.js";
import { checkFields, type Json } from "./data.js";
import { type ErrorFields, hasCode, invalid, isCode, WaybillError } from "./error.js";
import { type ConnectingInit, fetchWithCerts } from "./tls.js";
import { Turns } from "./turns.js";

/** Each handshake takes the program's one thread for a while, so a wave of them would outlast any node's time to answer. */
const handshakesAtOnce = 32;

export interface ClientOptions {
  /** The ID of the only cluster to use, as `waybill status` shows it. By default, the one that the endpoints agree on. */
  cluster?: string;
  /** Bounds each call with all its retries, and each step of a scan. 30 s by default. */
  timeoutMs?: number;
  /** How long a node may stay silent before the next is tried, which gets longer. 5 s by default. */
  nodeTimeoutMs?: number;
  /** Turns on TLS, with a directory from `waybill cert create`. */
  certsDir?: string;
  /** Replaces the global `fetch`, such as with one that goes through a proxy. */
  fetch?: typeof fetch;
}

export interface CallOptions {
  /** Ends the call, as its timeout would. */
  signal?: AbortSignal;
}

/** The node may or may not have acted on the request. */
export class NoAnswer extends WaybillError {
  constructor(message: string) {
    super({ code: "unavailable", message });
  }
}

/** Tells a call whether to go on trying. */
export class Deadline {
  private readonly began = performance.now();
  private readonly end: number;
  private failures = 0;

  constructor(
    timeoutMs: number,
    readonly signal?: AbortSignal,
  ) {
    this.end = performance.now() + timeoutMs;
  }

  get leftMs(): number {
    return this.signal?.aborted ? 0 : Math.max(this.end - performance.now(), 0);
  }

  /** How much longer than the first a try may take. A program that is behind would otherwise time out on every copy, and never catch up. */
  get graceMs(): number {
    return this.failures > 0 ? performance.now() - this.began : 0;
  }

  /** Waits longer after each failure, and gives false if the time is up. */
  async backOff(): Promise<boolean> {
    await sleep(Math.min(Math.random() * Math.min(2 ** ++this.failures, 250), this.leftMs));
    return this.leftMs > 0;
  }
}

/** Sends requests to one node for as long as that answers, and then to the next. */
export class Transport {
  private readonly urls: URL[];
  private readonly fetch?: typeof fetch;
  private readonly handshakes?: Turns;
  private current = 0;
  /** Once known, every request names it, so that no node of another cluster acts on one. */
  private cluster: string | undefined;
  private finding: Promise<string> | undefined;
  /** The endpoints that last answered for another cluster. */
  private readonly strays = new Set<number>();

  constructor(
    endpoints: string[],
    private readonly options: ClientOptions,
  ) {
    checkFields("the options", options, "cluster", "timeoutMs", "nodeTimeoutMs", "certsDir", "fetch");
    if (endpoints.length === 0) throw invalid("name the HTTP address of at least one node");
    const { certsDir } = options;
    this.urls = endpoints.map((e) => new URL(e.includes("://") ? e : `${certsDir === undefined ? "http" : "https"}://${e}`));
    if (certsDir !== undefined && (options.fetch || this.urls.some((url) => url.protocol !== "https:"))) {
      throw invalid("certsDir goes with neither http:// addresses nor a fetch of your own");
    }
    this.fetch = certsDir === undefined ? options.fetch : fetchWithCerts(certsDir);
    this.handshakes = certsDir === undefined ? undefined : new Turns(handshakesAtOnce);
    this.cluster = options.cluster?.toLowerCase() || undefined;
  }

  deadline(call: CallOptions): Deadline {
    checkFields("the options", call, "signal");
    return new Deadline(this.options.timeoutMs ?? 30_000, call.signal);
  }

  /** Makes a request that changes nothing, as often as it takes. */
  async ask(path: string, body: Json, deadline: Deadline): Promise<Json> {
    for (;;) {
      try {
        return await this.send(path, body, deadline);
      } catch (error) {
        if (!passes(error) || !(await deadline.backOff())) throw error;
      }
    }
  }

  /** Makes a request once. */
  async send(path: string, body: Json, deadline: Deadline): Promise<Json> {
    // Reading to the end keeps the connection for the next request.
    let answer: Json | undefined;
    for await (const { line } of this.lines(path, body, deadline.leftMs, deadline.signal, deadline.graceMs)) answer = line;
    if (!answer) throw new NoAnswer("the answer was empty");
    return answer;
  }

  /** Makes a request once, and yields the answer's lines. Each may take patienceMs at most. */
  async *lines(path: string, body: Json, patienceMs: number, signal?: AbortSignal, graceMs = 0): AsyncGenerator<{ line: Json; headers: Headers }> {
    if (signal?.aborted) throw new WaybillError({ code: "unavailable", message: "the call was cancelled" });
    if (!this.cluster && this.urls.length > 1) {
      this.finding ??= findCluster(this.urls, this.fetch ?? fetch, Math.min(this.options.nodeTimeoutMs ?? 5000, patienceMs), signal)
        .finally(() => (this.finding = undefined));
      const found = await this.finding;
      this.cluster ??= found;
    }
    const began = performance.now();
    const onConnect = this.handshakes && (await this.handshakes.take(patienceMs, signal));
    const waitedMs = performance.now() - began;
    const expected = this.cluster;
    const node = this.current;
    const url = new URL(path, this.urls[node]);
    const stop = new AbortController();
    const cancel = () => stop.abort(new Error("the call was cancelled"));
    signal?.addEventListener("abort", cancel);
    if (signal?.aborted) cancel();
    const within = <T>(step: Promise<T>, spentMs = 0) => unlessStopped(step, stop, Math.min((this.options.nodeTimeoutMs ?? 5000) + graceMs, patienceMs - spentMs));
    let reader: ReadableStreamDefaultReader<string> | undefined;
    try {
      const init: ConnectingInit = {
        method: "POST",
        headers: { "Content-Type": "application/json", ...(expected && { [clusterHeader]: expected }) },
        body: JSON.stringify(body),
        redirect: "manual",
        signal: stop.signal,
        ...(onConnect && { onConnect }),
      };
      const response = await within((this.fetch ?? fetch)(url, init), waitedMs);
      reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
      this.checkCluster(node, expected, response);
      let unfinished = "";
      for (let chunk; !(chunk = await within(reader.read())).done; ) {
        const texts = (unfinished + chunk.value).split("\n");
        unfinished = texts.pop()!;
        for (const text of texts) yield { line: parse(text, response), headers: response.headers };
      }
      if (unfinished !== "" || (!response.ok && response.status !== 404)) throw new Error(`status ${response.status}, cut short`);
    } catch (cause) {
      const error = classify(cause, url);
      // Calls that fail together move on by one node, not by one each.
      if (passes(error)) this.current = (node + 1) % this.urls.length;
      throw error;
    } finally {
      onConnect?.();
      signal?.removeEventListener("abort", cancel);
      reader?.cancel().catch(() => {});
      stop.abort();
    }
  }

  /** Passes over a node that has refused a request because it belongs to another cluster, unless all do. */
  private checkCluster(node: number, expected: string | undefined, response: Response): void {
    const answered = response.headers.get(clusterHeader) ?? undefined;
    this.cluster ??= answered;
    if (!expected || !answered || answered === expected || response.status !== 409) {
      this.strays.delete(node);
      return;
    }
    const code = this.strays.add(node).size < this.urls.length ? "unavailable" : "refused";
    throw new WaybillError({ code, message: `${this.urls[node]!.host} belongs to cluster ${answered}, not ${expected}` });
  }
}

/** Waits for a step, and stops it after a time. It does not count on fetch, whose bodies can miss an abort, to end the step. */
function unlessStopped<T>(step: Promise<T>, stop: AbortController, ms: number): Promise<T> {
  const timer = setTimeout(() => stop.abort(new Error("timed out")), ms);
  let fail!: () => void;
  return new Promise<T>((resolve, reject) => {
    step.then(resolve, reject);
    fail = () => reject(stop.signal.reason);
    if (stop.signal.aborted) fail();
    stop.signal.addEventListener("abort", fail);
  }).finally(() => {
    clearTimeout(timer);
    stop.signal.removeEventListener("abort", fail);
  });
}

/** Reports whether another try, perhaps at another node, may do better. */
export function passes(error: unknown): boolean {
  return hasCode(error, "unavailable", "overloaded", "outcome_unknown");
}

function parse(text: string, response: Response): Json {
  const line = JSON.parse(text) as Json;
  const error = line.error as ErrorFields | undefined;
  // A node names its cluster, once it has one. What a proxy says on its own does not tell what became of the request.
  const refusal = error && [400, 403, 409].includes(response.status);
  if (!response.headers.has(clusterHeader) && !refusal) {
    throw new Error(`status ${response.status} without the header ${clusterHeader}: ${error?.message ?? "not from a node"}`);
  }
  // During an upgrade, another node can serve it.
  if (error?.code === "invalid" && /unknown field "(cursor|with_cursor|part|keys)"|there is no "\/v1\/count"/.test(error.message)) {
    throw new WaybillError({ code: "unavailable", message: `the node is yet to be upgraded: ${error.message}` });
  }
  // An absent key is an answer, with the timestamp of the read.
  if (error?.code === "not_found" && "read_timestamp" in line) return line;
  if (error && isCode(error.code)) throw new WaybillError(error);
  if (error || !response.ok) throw new Error(`status ${response.status}`);
  return line;
}

function classify(cause: unknown, url: URL): WaybillError {
  if (cause instanceof WaybillError) return cause;
  const inner = ((cause as Error).cause ?? cause) as NodeJS.ErrnoException;
  const message = `no answer from ${url.host}: ${inner.message || inner.code}`;
  return inner.code === "ECONNREFUSED" ? new WaybillError({ code: "unavailable", message }) : new NoAnswer(message);
}
