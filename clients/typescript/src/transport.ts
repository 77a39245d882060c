import { Alarm } from "./alarm.js";
import { clusterHeader, explain, findCluster, notANode, withAdvice } from "./cluster.js";
import { checkFields, type Json } from "./data.js";
import { Deadline, longestTimerMs } from "./deadline.js";
import { type ErrorFields, invalid, isCode, NoAnswer, passes, Unchecked, WaybillError } from "./error.js";
import { Hedger } from "./hedger.js";
import { fetchForWaits, type OwnInit } from "./http.js";
import { lookupText } from "./lookup.js";
import { type Node, Nodes, patienceIfAlone } from "./nodes.js";
import { Stamps } from "./stamps.js";
import { fetchWithCerts } from "./tls.js";
import { RequestSpan } from "./tracing.js";
import { Turns } from "./turns.js";

/** Each handshake takes the program's one thread for a while, so a wave of them would outlast any node's time to answer. */
const handshakesAtOnce = 32;
/** Names whose own transaction IDs a request means, and in an answer those of the connection's certificate. */
const idSpaceHeader = "waybill-id-space";
/** Says how many stores recoveries have given up. Those may still serve an earlier history, and then say less. */
const givenUpHeader = "waybill-given-up";
/** Is in every answer of a node that gives and checks stamps. */
const stampsHeader = "waybill-stamps";

/** The search for the cluster knows better why it fails, so a call waits a moment for one that ends with its own time. */
const findingSlackMs = 150;

/** The time between a node's beats during a wait. */
const waitBeatMs = 3000;

const newline = 0x0a;

/** Why a request is stopped: for its caller's reasons, or for its node's. */
const [timeUp, silent] = [new Error("the call's time is up"), new Error("it is silent")];

export interface ClientOptions {
  /** The ID of the only cluster to use, as `waybill status` shows it. By default, the one that the endpoints agree on. */
  cluster?: string;
  /** Bounds each call with all its retries, and each step of a scan. 30 s by default. */
  timeoutMs?: number;
  /** How long a node may stay silent before the next is tried, which gets longer. 5 s by default, and a fifth of that while another answers. */
  nodeTimeoutMs?: number;
  /** Turns on TLS, with a directory from `waybill cert create`. */
  certsDir?: string;
  /** Replaces the global `fetch`, such as with one that goes through a proxy. */
  fetch?: typeof fetch;
}

export interface CallOptions {
  /** Ends the call, which then fails with the signal's reason. */
  signal?: AbortSignal;
}

/** What a request has besides its body. */
export interface Manner {
  idSpace?: string;
  /** It is a read from whose time nothing goes on, so it may be hedged, and a follower may answer it. */
  alone?: boolean;
  /** The time that it names is only the present at which its transaction began. */
  ofPresent?: boolean;
  /** It is a wait, during which a node beats seldom. */
  waits?: boolean;
}

export interface Line {
  line: Json;
  headers: Headers;
}

/** Makes requests of the nodes. */
export class Transport {
  readonly stamps = new Stamps();
  private readonly nodes: Nodes;
  private readonly hedger: Hedger;
  private readonly fetch: typeof fetch;
  private readonly handshakes?: Turns;
  private readonly timeoutMs: number;
  private readonly nodeTimeoutMs: number;
  /** Once known, every request names it, so that no node of another cluster acts on one. */
  private cluster: string | undefined;
  private finding: Promise<string> | undefined;
  private greeted = false;
  /** By cluster, since answers come before one is chosen. */
  private readonly givenUp = new Map<string | null | undefined, number>();
  private firstIdSpace?: string;
  private lastIdSpace?: string;

  constructor(endpoints: string[], options: ClientOptions) {
    checkFields("the options", options, "cluster", "timeoutMs", "nodeTimeoutMs", "certsDir", "fetch");
    const { certsDir, cluster, timeoutMs = 30_000, nodeTimeoutMs = 5000 } = options;
    if (![timeoutMs, nodeTimeoutMs].every((ms) => typeof ms === "number" && ms > 0)) throw invalid("a timeout is a number of milliseconds above zero");
    if (![certsDir, cluster].every((text) => text === undefined || (typeof text === "string" && text !== ""))) {
      throw invalid("cluster and certsDir are strings, and cannot be empty; leave out what is not needed");
    }
    const urls = urlsOf(endpoints, certsDir === undefined ? "http" : "https");
    if (certsDir !== undefined && (options.fetch || urls.some((url) => url.protocol !== "https:"))) {
      throw invalid("certsDir goes with neither http:// addresses nor a fetch of your own");
    }
    const send = certsDir === undefined ? options.fetch : fetchWithCerts(certsDir);
    this.fetch = async (url, init?: OwnInit) => this.note(await (send ?? (init?.takeBeat && (url as URL).protocol === "http:" ? fetchForWaits : fetch))(url, init));
    this.nodes = new Nodes(urls, this.fetch);
    this.hedger = new Hedger(this.nodes);
    this.handshakes = certsDir === undefined ? undefined : new Turns(handshakesAtOnce);
    [this.cluster, this.timeoutMs, this.nodeTimeoutMs] = [cluster?.toLowerCase(), timeoutMs, nodeTimeoutMs];
  }

  deadline(call: CallOptions): Deadline {
    checkFields("the options", call, "signal");
    if (call.signal !== undefined && typeof call.signal.aborted !== "boolean") throw invalid("a signal must be an AbortSignal");
    return new Deadline(this.timeoutMs, call.signal);
  }

  /**
   * Says where a transaction's ID counts. For one of the program's own that never changes, or a repeat could apply again.
   * No commit goes out before a node has answered, so wrong settings leave no doubt about one either.
   */
  async idSpace(own: boolean, deadline: Deadline): Promise<string | undefined> {
    while (!this.greeted) {
      // Any node refuses this at once, and any proxy that serves the client passes it on.
      await this.send("/v1/get", {}, deadline).then(() => (this.greeted = true), (error) => (this.greeted ? undefined : deadline.retryAfter(withAdvice(error))));
    }
    return own ? this.firstIdSpace : this.lastIdSpace;
  }

  /** Makes a request that changes nothing, as often as it takes. */
  async ask(path: string, body: Json, deadline: Deadline, manner?: Manner): Promise<Json> {
    for (;;) {
      try {
        return await this.send(path, body, deadline, manner);
      } catch (error) {
        await deadline.retryAfter(error);
      }
    }
  }

  /** Makes a request once. */
  async send(path: string, body: Json, deadline: Deadline, manner?: Manner): Promise<Json> {
    // Reading to the end keeps the connection for the next request.
    let answer: Json | undefined;
    for await (const { line } of this.exchange(path, body, deadline, () => deadline.leftMs, manner)) answer = line;
    if (!answer) throw new NoAnswer("the answer was empty");
    return answer;
  }

  /** Makes a request once, and yields the answer's lines. Unless the deadline is for the whole, each has what is left of it now. */
  lines(path: string, body: Json, deadline: Deadline, whole = false, manner?: Manner): AsyncGenerator<Line> {
    const eachMs = deadline.leftMs;
    return this.exchange(path, body, deadline, (beating) => (whole || beating ? deadline.leftMs : eachMs), manner);
  }

  private async *exchange(path: string, json: Json, deadline: Deadline, leftMs: (beating: boolean) => number, manner: Manner = {}): AsyncGenerator<Line> {
    const { idSpace, alone, ofPresent, waits } = manner;
    const { signal, graceMs } = deadline;
    const body = path === "/v1/lookup" || json.lookup ? lookupText(json) : JSON.stringify(json);
    deadline.check();
    const stop = new AbortController();
    const cancel = () => stop.abort(timeUp);
    signal?.addEventListener("abort", cancel);
    const extraMs = graceMs + (waits ? waitBeatMs : 0);
    const silenceMs = this.nodeTimeoutMs + extraMs;
    // Unlike the spaces within a stream of lines, the beats before it show no progress.
    let beating = false;
    let node: Node | undefined;
    const holds = async () => node !== undefined && this.nodes.silentAlone(node);
    const alarm = new Alarm(stop, { afterMs: patienceIfAlone(this.nodeTimeoutMs) + extraMs, holds, why: silent });
    const heard = () => (leftMs(beating) < silenceMs ? alarm.set(leftMs(beating), timeUp) : alarm.set(silenceMs, silent));
    const within = <T>(step: Promise<T>) => (heard(), alarm.unlessStopped(step));
    let endHandshake: (() => void) | undefined;
    let reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
    let sent = false;
    let waitingSince: number | undefined;
    const span = path === "/v1/get" && body === "{}" ? undefined : RequestSpan.start(path); // A greeting is meant to be refused.
    try {
      if (!this.cluster && this.nodes.all.length > 1) await alarm.set(deadline.leftMs + findingSlackMs, timeUp).unlessStopped(this.find(deadline));
      endHandshake = await this.handshakes?.take(Math.min(deadline.leftMs, longestTimerMs), signal);
      deadline.check();
      const expected = this.cluster;
      let response: Response | undefined;
      const init: OwnInit = {
        method: "POST",
        headers: {
          "Content-Type": "application/json",
          "Waybill-Beats": "1",
          ...(expected && { [clusterHeader]: expected }),
          ...(alone && { "Waybill-Any-Time": "1" }),
          ...(ofPresent && { "Waybill-Of-Present": "1" }),
          ...(span && { "Waybill-Timed": "1" }),
          ...(idSpace && { [idSpaceHeader]: idSpace }),
          ...(this.mostGivenUp > 0 && { [givenUpHeader]: String(this.mostGivenUp) }),
        },
        body,
        redirect: "manual",
        signal: stop.signal,
        ...(endHandshake && { onConnect: () => ((sent = true), endHandshake!()) }),
        ...(waits && { takeBeat: () => response !== undefined && !this.missedRecovery(response) && (heard(), true) }),
      };
      [node, sent, waitingSince] = [this.nodes.pick(), !endHandshake, performance.now()];
      const first = this.fetch(new URL(path, node.url), init);
      if (alone && this.nodes.all.length > 1) [node, response] = await within(this.hedger.race(node, first, (to) => this.hedge(new URL(path, to.url), init)));
      else response = await within(first);
      reader = response.body!.getReader();
      if (response.headers.has(clusterHeader)) this.nodes.heard(node, response.headers.has(stampsHeader));
      this.checkCluster(node, expected, response);
      beating = response.headers.get("content-type") === "application/json";
      let unfinished = "";
      const decoder = new TextDecoder();
      const readLine = async (from: ReadableStreamDefaultReader<Uint8Array>, of: Response) => {
        for (let chunk; !(chunk = await from.read()).done; heard()) {
          if (this.missedRecovery(of)) throw new Error("it has missed a recovery that this client has seen");
          unfinished += decoder.decode(chunk.value, { stream: true });
          if (chunk.value.includes(newline)) return true;
        }
        unfinished += decoder.decode();
        return false;
      };
      while (await within(readLine(reader, response))) {
        const texts = unfinished.split("\n");
        [unfinished, waitingSince, beating] = [texts.pop()!, undefined, false];
        for (const text of texts) {
          const line = parse(text, response);
          span?.takeTimes(line);
          yield { line, headers: response.headers };
        }
      }
      if (unfinished !== "" || (!response.ok && response.status !== 404)) throw new Error(`status ${response.status}, cut short`);
    } catch (cause) {
      const error = classify(cause, node, sent);
      span?.fail(error.code);
      if (node && cause === timeUp) this.nodes.givenUp(node, waitingSince === undefined || (waits && signal?.aborted) ? 0 : signal?.aborted ? performance.now() - waitingSince : Infinity);
      else if (node && error !== cause) this.nodes.lost(node);
      else if (node && passes(error)) this.nodes.leave(node);
      throw error instanceof NotUpgraded && json.stamp && this.nodes.onlyOldOnesAnswer ? new Unchecked() : error;
    } finally {
      span?.end();
      endHandshake?.();
      signal?.removeEventListener("abort", cancel);
      reader?.cancel().catch(() => {});
      stop.abort();
    }
  }

  private async hedge(url: URL, init: OwnInit): Promise<Response> {
    const onConnect = await this.handshakes?.take(longestTimerMs, init.signal!);
    const own: OwnInit = { ...init, ...(onConnect && { onConnect }) };
    return this.fetch(url, own).finally(onConnect);
  }

  private async find({ leftMs, signal }: Deadline): Promise<void> {
    const urls = this.nodes.all.map((node) => node.url);
    this.finding ??= findCluster(urls, this.fetch, Math.min(this.nodeTimeoutMs, leftMs, longestTimerMs), signal).finally(() => (this.finding = undefined));
    const found = await this.finding;
    this.cluster ??= found;
  }

  private note(response: Response): Response {
    const cluster = response.headers.get(clusterHeader);
    this.givenUp.set(cluster, Math.max(this.givenUp.get(cluster) ?? 0, Number(response.headers.get(givenUpHeader)) || 0));
    this.greeted ||= response.headers.has(clusterHeader);
    this.lastIdSpace = response.headers.get(idSpaceHeader) ?? this.lastIdSpace;
    this.firstIdSpace ??= this.lastIdSpace;
    return response;
  }

  private get mostGivenUp(): number {
    return this.givenUp.get(this.cluster) ?? 0;
  }

  /** A lost node cannot refuse a request that was sent before the recovery was seen. */
  private missedRecovery({ status, headers }: Response): boolean {
    return headers.get(clusterHeader) === this.cluster && Number(headers.get(givenUpHeader)) < this.mostGivenUp && status < 500;
  }

  /** Passes over a node that has refused a request because it belongs to another cluster, unless all do. */
  private checkCluster(node: Node, expected: string | undefined, response: Response): void {
    const answered = response.headers.get(clusterHeader) ?? undefined;
    this.cluster ??= answered;
    node.stray = Boolean(expected && answered && answered !== expected && response.status === 409);
    if (!node.stray) return;
    const code = this.nodes.all.every((each) => each.stray) ? "refused" : "unavailable";
    throw new WaybillError({ code, message: `${node.url.host} belongs to cluster ${answered}, not ${expected}` });
  }
}

function urlsOf(endpoints: string[], scheme: string): URL[] {
  const texts = Array.isArray(endpoints) ? endpoints.map((e) => (typeof e !== "string" ? "" : e.includes("://") ? e : `${scheme}://${e}`)) : [];
  if (texts.length === 0 || !texts.every((text) => URL.canParse(text))) throw invalid("list the HTTP address of at least one node, as HOST:PORT or as a URL");
  return texts.map((text) => new URL(text));
}

class NotUpgraded extends WaybillError {}

function parse(text: string, response: Response): Json {
  if (!response.headers.has(clusterHeader) && !text.trimStart().startsWith("{")) throw notANode(response, text);
  const line = JSON.parse(text) as Json;
  const error = line.error as ErrorFields | undefined;
  // A node names its cluster, once it has one. What a proxy says on its own does not tell what became of the request.
  const refusal = error && [400, 403, 409].includes(response.status);
  if (!response.headers.has(clusterHeader) && !refusal) {
    throw new Error(`status ${response.status} without the header ${clusterHeader}: ${error?.message ?? "not from a node"}`);
  }
  // During an upgrade, another node can serve it.
  if (error?.code === "invalid" && /unknown field "(stamp|unproven)"/.test(error.message)) {
    throw new NotUpgraded({ code: "unavailable", message: `the node is yet to be upgraded: ${error.message}` });
  }
  // An absent key is an answer, with the timestamp of the read.
  if (error?.code === "not_found" && "read_timestamp" in line) return line;
  if (error && isCode(error.code)) throw new WaybillError(error);
  if (error || !response.ok) throw new Error(`status ${response.status}`);
  return line;
}

/** These come before anything is sent. */
const unsent = /^(ECONNREFUSED|ENOTFOUND|EAI_AGAIN|UND_ERR_CONNECT_TIMEOUT)$/;

function classify(cause: unknown, node: Node | undefined, sent: boolean): WaybillError {
  if (cause instanceof WaybillError) return cause;
  const { code, text } = explain(cause);
  const message = `no answer from ${node?.url.host ?? "the listed nodes"}: ${text}`;
  return sent && !unsent.test(code) ? new NoAnswer(message) : new WaybillError({ code: "unavailable", message });
}
