import { randomUUID } from "node:crypto";
import { type Change, changes, type ChangesOptions } from "./changes.js";
import { Bounds, type Bytes, checkFields, checkTimes, entryJson, type Json, type Row, rowOf, rowsOf, type ScanOptions, type Span, type Timestamp } from "./data.js";
import type { Deadline } from "./deadline.js";
import { hasCode, invalid, NoAnswer, passes, Unchecked, WaybillError } from "./error.js";
import { Contention, newOwner, type Locks } from "./locks.js";
import { lookupJson, type Where } from "./lookup.js";
import { Snapshot } from "./read.js";
import { Attempt, deltaOf, type ReadTransaction, type Transaction } from "./transaction.js";
import { type CallOptions, type ClientOptions, Transport } from "./transport.js";
import { type Version, wait, type WaitOptions } from "./versions.js";

export interface ReadOptions extends CallOptions {
  /** A timestamp, an RFC 3339 time, or a negative duration such as `-5m`. */
  asOf?: string;
}

export type Condition = { key: Bytes; value: Bytes } | { key: Bytes; absent: true };

export type Write =
  | { put: { key: Bytes; value: Bytes } }
  | { delete: { key: Bytes } }
  | { add: { key: Bytes; delta: number | bigint } };

/** A one-shot transaction. */
export interface Txn {
  /** A repeat under the same ID returns the first outcome. By default it is random. */
  id?: string;
  if?: Condition[];
  writes?: Write[];
  /** Keys to read, as they were just before the writes. */
  get?: Bytes[];
}

export interface Result {
  id: string;
  timestamp: Timestamp;
  gets: (Row | undefined)[];
  /** The new value of each `add`. */
  counters: bigint[];
}

export type Outcome =
  | { state: "committed"; timestamp: Timestamp }
  | { state: "aborted" }
  | { state: "not_committed" | "unknown"; known_since?: Timestamp };

/** A client for one cluster. Calls fail over between its nodes until their time is up. */
export class Client {
  private readonly transport: Transport;

  /** Takes the nodes' `--http` addresses, as `HOST:PORT` or as URLs. */
  constructor(endpoints: string[], options: ClientOptions = {}) {
    this.transport = new Transport(endpoints, options);
  }

  /** Returns the key's row, or nothing if it is absent. */
  async get(key: Bytes, options: ReadOptions = {}): Promise<Row | undefined> {
    checkFields("the options", options, "asOf", "signal");
    const { asOf, ...call } = options;
    checkTimes(asOf);
    return new Snapshot(this.transport, asOf, true).get(key, this.transport.deadline(call));
  }

  /** Reads up to 10,000 keys from one snapshot, and returns for each its row, or nothing if it is absent. */
  async getMany(keys: Bytes[], options: ReadOptions = {}): Promise<(Row | undefined)[]> {
    checkFields("the options", options, "asOf", "signal");
    const { asOf, ...call } = options;
    checkTimes(asOf);
    return new Snapshot(this.transport, asOf, true).getMany(keys, this.transport.deadline(call));
  }

  /** Counts a span's rows on the nodes. */
  async count(span: Span, options: ReadOptions = {}): Promise<number> {
    checkFields("the options", options, "asOf", "signal");
    const { asOf, ...call } = options;
    checkTimes(asOf);
    return (await this.transport.ask("/v1/count", { ...Bounds.of(span).json(), ...new Snapshot(this.transport, asOf).moment }, this.transport.deadline(call))).rows as number;
  }

  /** Checksums a span's keys and values, so equal data has equal fingerprints in any cluster or backup. */
  async fingerprint(span: Span, options: ReadOptions = {}): Promise<{ rows: number; fingerprint: string }> {
    checkFields("the options", options, "asOf", "signal");
    const { asOf, ...call } = options;
    checkTimes(asOf);
    const request = { ...Bounds.of(span).json(), ...new Snapshot(this.transport, asOf).moment };
    return (await this.transport.ask("/v1/fingerprint", request, this.transport.deadline(call))) as { rows: number; fingerprint: string };
  }

  /** Streams a key's kept versions, deletions included, newest first. */
  async *history(key: Bytes, options: ReadOptions = {}): AsyncGenerator<Version> {
    checkFields("the options", options, "asOf", "signal");
    const { asOf, ...call } = options;
    checkTimes(asOf);
    yield* new Snapshot(this.transport, asOf).history(key, call);
  }

  /** Returns a key's first version after a time as soon as there is one, or nothing if there is none within the timeout. */
  async wait(key: Bytes, after: Timestamp, options: WaitOptions = {}): Promise<Version | undefined> {
    checkFields("the options", options, "timeoutMs", "unproven", "signal");
    this.transport.deadline({ signal: options.signal }); // It checks the signal.
    return wait(this.transport, key, after, options);
  }

  /** Streams the rows of one snapshot. */
  async *scan(span: Span, options: ReadOptions & ScanOptions = {}): AsyncGenerator<Row> {
    checkFields("the options", options, "asOf", "limit", "reverse", "signal");
    const { asOf, ...rest } = options;
    checkTimes(asOf);
    yield* new Snapshot(this.transport, asOf, true).scan(Bounds.of(span), rest);
  }

  /** Streams the rows that an index finds in one snapshot, in its order. */
  async *lookup(where: Where, options: ReadOptions & ScanOptions = {}): AsyncGenerator<Row> {
    checkFields("the options", options, "asOf", "limit", "reverse", "signal");
    checkTimes(options.asOf);
    for await (const { rows } of new Snapshot(this.transport, options.asOf).lookup(lookupJson(where, options), { signal: options.signal })) yield* rows;
  }

  /** Returns a time, and the cursor from which a span's changes go on after it. Scan as of that time afterwards, and not before. */
  async cursor(span: Span, options: ReadOptions = {}): Promise<{ asOf: Timestamp; cursor: string }> {
    checkFields("the options", options, "asOf", "signal");
    const { asOf, ...call } = options;
    checkTimes(asOf);
    const snapshot = new Snapshot(this.transport, asOf);
    const cursor = await snapshot.cursor(Bounds.of(span), call);
    return { asOf: snapshot.at!, cursor };
  }

  /** Streams every version of a span after a cursor or a time, each key's oldest first, with the cursors to resume from. */
  async *changes(span: Span, options: ChangesOptions): AsyncGenerator<Change> {
    checkFields("the options", options, "cursor", "since", "unproven", "until", "follow", "part", "signal");
    checkTimes(options.since, options.until);
    yield* changes(this.transport, Bounds.of(span), options);
  }

  async put(key: Bytes, value: Bytes, options: CallOptions = {}): Promise<Timestamp> {
    return (await this.txn({ writes: [{ put: { key, value } }] }, options)).timestamp;
  }

  async delete(key: Bytes, options: CallOptions = {}): Promise<Timestamp> {
    return (await this.txn({ writes: [{ delete: { key } }] }, options)).timestamp;
  }

  /** Applies the writes if every condition holds, and otherwise fails with `condition_failed`. */
  async txn(txn: Txn, options: CallOptions = {}): Promise<Result> {
    checkFields("a transaction", txn, "id", "if", "writes", "get");
    // An empty one is a slip, and would not make repeats apply once.
    if (txn.id === "") throw invalid("a transaction ID cannot be empty; leave it out for a random one");
    const request = {
      if: txn.if?.map(conditionJson),
      then: txn.writes?.map(writeJson),
      get: txn.get?.map((key) => entryJson(key)),
    };
    return this.commit(txn.id, request, this.transport.deadline(options));
  }

  /**
   * Runs a serializable transaction, and returns what its function returned. The function runs again
   * after a conflict, so it should have no other effects. It never runs again while the outcome is unknown.
   */
  async update<T>(run: (tx: Transaction) => T | Promise<T>, options: CallOptions = {}): Promise<{ value: T; timestamp: Timestamp }> {
    const deadline = this.transport.deadline(options);
    // A cluster that takes no writes checks no reads either. A snapshot that begins at its present needs no check.
    let fresh = false;
    for (const contention = new Contention(this.transport, deadline); ; ) {
      const snapshot = new Snapshot(this.transport);
      if (fresh) await snapshot.fixNow(deadline);
      const locks = contention.begin();
      const attempt = new Attempt(snapshot, deadline, locks);
      const ended = await this.runOnce(run, attempt, locks, deadline, fresh).finally(() => locks?.release());
      if (ended === "unchecked") {
        fresh = true;
        continue;
      }
      if (!(ended instanceof WaybillError)) return ended;
      contention.lost(snapshot.at, attempt.written);
      if (!(await deadline.backOff())) throw deadline.blame(new WaybillError({ code: "unavailable", message: `the time is up, and the last run ended so: ${ended.message}` }));
    }
  }

  /** Runs a function that only reads, on one snapshot that has every acknowledged commit. It runs again only after a stop of all nodes. */
  async view<T>(run: (tx: ReadTransaction) => T | Promise<T>, options: CallOptions = {}): Promise<{ value: T; timestamp: Timestamp }> {
    for (const deadline = this.transport.deadline(options); ; ) {
      const snapshot = new Snapshot(this.transport);
      await snapshot.fixNow(deadline);
      const attempt = new Attempt(snapshot, deadline, undefined, true);
      try {
        const value = await run(attempt);
        attempt.checkWhole();
        return { value, timestamp: snapshot.at! };
      } catch (error) {
        if (!attempt.uncovered) throw error;
        if (!(await deadline.backOff())) throw deadline.blame(new WaybillError({ code: "unavailable", message: `the time is up, and the last run ended so: ${attempt.uncovered.message}` }));
      } finally {
        attempt.end();
      }
    }
  }

  /** Returns a timestamp at or above every acknowledged commit. Reads as of it fail with `conflict` once all nodes have stopped. */
  async now(options: CallOptions = {}): Promise<Timestamp> {
    const answer = await this.transport.ask("/v1/now", {}, this.transport.deadline(options));
    this.transport.stamps.keep(answer.timestamp as Timestamp, answer.stamp as string | undefined);
    return answer.timestamp as Timestamp;
  }

  /** Says what became of a transaction. One that is `not_committed` may yet commit. */
  async txnStatus(id: string, options: CallOptions = {}): Promise<Outcome> {
    const deadline = this.transport.deadline(options);
    return (await this.transport.ask("/v1/txn/status", { id }, deadline, { idSpace: await this.transport.idSpace(true, deadline) })) as Outcome;
  }

  /** Runs the function and commits. An error that calls for another run is returned, not thrown, as is "unchecked" if the cluster checks no reads. */
  private async runOnce<T>(run: (tx: Transaction) => T | Promise<T>, attempt: Attempt, locks: Locks | undefined, deadline: Deadline, fresh: boolean) {
    let value: T;
    try {
      value = await run(attempt);
      attempt.checkWhole();
    } catch (error) {
      if (attempt.uncovered) {
        attempt.end();
        return new WaybillError({ code: "conflict", message: `the transaction's snapshot cannot be read: ${attempt.uncovered.message}` });
      }
      const request = attempt.end();
      const verdict = fresh ? "held" : await this.checkReads(request, deadline, error);
      if (verdict === "held") throw error;
      if (verdict === "unchecked") return verdict;
      return new WaybillError({ code: "conflict", message: "the function failed on rows that have changed since, and there is no time to run it again" });
    }
    const request = attempt.end();
    if (!request) return { value, timestamp: (await this.transport.ask("/v1/now", {}, deadline)).timestamp as Timestamp };
    const onlyRead = attempt.written.size === 0;
    if (onlyRead && fresh) return { value, timestamp: request.read_timestamp as Timestamp };
    try {
      const { timestamp } = await this.commit(undefined, request, deadline, locks?.ownerForCommit());
      locks?.committed();
      return { value, timestamp };
    } catch (error) {
      if (onlyRead && hasCode(error, "read_only")) return "unchecked";
      if (!hasCode(error, "conflict", "aborted", "not_covered")) throw error;
      return error as WaybillError;
    }
  }

  /** A snapshot may lack an acknowledged commit until its reads are checked, so a function's error may rest on old rows. */
  private async checkReads(request: Json | undefined, deadline: Deadline, cause: unknown): Promise<"held" | "overtaken" | "unchecked"> {
    const { reads, read_timestamp, stamp } = request ?? {};
    if (!reads) return "held";
    return this.transport.ask("/v1/txn", { reads, read_timestamp, stamp }, deadline).then(() => "held", (error: unknown) => {
      if (!(error instanceof WaybillError)) throw error;
      if (hasCode(error, "conflict", "not_covered")) return "overtaken";
      if (hasCode(error, "read_only")) return "unchecked";
      // The check writes nothing, so it leaves no doubt.
      const code = passes(error) || error.code === "too_old" ? "unavailable" : error.code;
      throw Object.assign(new WaybillError({ code, message: `the function failed, and its reads could not be checked: ${error.message}` }), { cause });
    });
  }

  /** Sends the same request until it is answered. The ID makes the cluster apply it once. */
  private async commit(ownId: string | undefined, request: Json, deadline: Deadline, lock_owner?: Json): Promise<Result> {
    const id = ownId ?? randomUUID();
    let idSpace = await this.transport.idSpace(ownId !== undefined, deadline);
    const began = `${Date.now()}000000`;
    for (let doubt = false; ; ) {
      try {
        return resultOf(await this.transport.send("/v1/txn", { id, ...request, lock_owner }, deadline, { idSpace }));
      } catch (error) {
        const unchecked = doubt && error instanceof Unchecked;
        // Every other copy of the request gets these answers too, so they end any doubt.
        if (!unchecked && hasCode(error, "conflict", "condition_failed", "id_reused", "aborted")) throw error;
        // The certificate has changed. An ID that nobody else knows, and that no node can have acted on, may move with it.
        if (!doubt && hasCode(error, "refused")) {
          const present = await this.transport.idSpace(ownId !== undefined, deadline);
          if (present !== idSpace) {
            idSpace = present;
            continue;
          }
        }
        doubt ||= error instanceof NoAnswer || hasCode(error, "outcome_unknown");
        // It may have been waiting its turn, and would otherwise go to the back of the queue.
        if (doubt) lock_owner ??= newOwner(began, 0);
        if ((unchecked || passes(error)) && (await deadline.backOff())) continue;
        if (!doubt) throw deadline.blame(error);
        const message = `transaction ${id} may or may not have committed: ${(error as Error).message}`;
        throw deadline.blame(new WaybillError({ code: "outcome_unknown", id, message }));
      }
    }
  }
}

/** Passes on all that is given, so that the node refuses a condition that contradicts itself. */
function conditionJson(c: { key: Bytes; value?: Bytes; absent?: boolean }): Json {
  checkFields("a condition", c, "key", "value", "absent");
  return { ...entryJson(c.key, c.value), absent: c.absent };
}

function writeJson(w: Write): Json {
  checkFields("a write", w, "put", "delete", "add");
  if (Object.keys(w).length !== 1) throw invalid("a write is one of put, delete and add");
  if ("put" in w) {
    checkFields("a put", w.put, "key", "value");
    return { put: entryJson(w.put.key, w.put.value) };
  }
  if ("delete" in w) {
    checkFields("a delete", w.delete, "key");
    return { delete: entryJson(w.delete.key) };
  }
  checkFields("an add", w.add, "key", "delta");
  return { add: { ...entryJson(w.add.key), delta: String(deltaOf(w.add.delta)) } };
}

function resultOf(json: Json): Result {
  return {
    id: json.id as string,
    timestamp: json.timestamp as Timestamp,
    gets: rowsOf(json.gets),
    counters: ((json.counters ?? []) as Json[]).map((row) => BigInt(rowOf(row).value)),
  };
}
