import { base64, Bounds, type Bytes, checkFields, checkLimit, checkNoMore, entryJson, type Json, Row, type ScanOptions, type Span, toBytes } from "./data.js";
import type { Deadline } from "./deadline.js";
import { hasCode, invalid } from "./error.js";
import type { Locks, Wanted } from "./locks.js";
import { lookupJson, type Where } from "./lookup.js";
import type { Snapshot } from "./read.js";

/** One run of the function given to `Client.view`. It reads one snapshot. */
export interface ReadTransaction {
  get(key: Bytes): Promise<Row | undefined>;
  /** Reads up to 10,000 keys in one request. */
  getMany(keys: Bytes[]): Promise<(Row | undefined)[]>;
  /** A scan that reaches its limit has read only as far as its last row. */
  scan(span: Span, options?: ScanOptions): Promise<Row[]>;
  /** A row that enters or leaves the result before the commit makes the transaction run again. */
  lookup(where: Where, options?: ScanOptions): Promise<Row[]>;
}

/** One run of the function given to `Client.update`. Its reads see its own writes. */
export interface Transaction extends ReadTransaction {
  put(key: Bytes, value: Bytes): void;
  delete(key: Bytes): void;
  /** Adds to a counter without reading it, and so without a conflict. A counter is a value in decimal digits, and zero if absent. */
  add(key: Bytes, delta: number | bigint): void;
}

type ToLock = () => Wanted | undefined;

/** A put has a value, an add a delta, and a deletion neither. */
interface Own {
  key: Uint8Array;
  value?: Uint8Array;
  delta?: bigint;
}

export function deltaOf(delta: number | bigint): bigint {
  if (typeof delta !== "bigint" && !Number.isSafeInteger(delta)) throw invalid("a delta must be a whole number, and a bigint from 2^53 on");
  return in64Bits(BigInt(delta));
}

function in64Bits(n: bigint): bigint {
  if (BigInt.asIntN(64, n) !== n) throw invalid("a counter and a delta have 64 bits");
  return n;
}

function plus(counter: Uint8Array | undefined, delta: bigint): Uint8Array {
  const digits = counter ? Buffer.from(counter).toString("latin1") : "0";
  if (!/^[-+]?\d+$/.test(digits)) throw invalid("the key to add to holds no counter, which is a value in decimal digits");
  return toBytes(String(in64Bits(in64Bits(BigInt(digits)) + delta)));
}

/** Lays a transaction's own write over the stored row, which only an add needs. */
function seen(own: Own | undefined, stored: Row | undefined): Row | undefined {
  if (!own) return stored;
  const value = own.delta === undefined ? own.value : plus(stored?.valueBytes, own.delta);
  return value && new Row(toBytes(own.key), toBytes(value));
}

function needsStored(own: Own | undefined): boolean {
  return !own || own.delta !== undefined;
}

/** Keeps a transaction's reads and writes, which the node checks and applies at the commit. */
export class Attempt implements Transaction {
  private readonly reads: Json[] = [];
  /** By key in base64. */
  private readonly writes = new Map<string, Own>();
  private turn: Promise<unknown> = Promise.resolve();
  private readonly underWay = new Set<Promise<unknown>>();
  private calls = 0;
  private ended = false;
  /** Whatever the function makes of a failed call, the run cannot commit after it. */
  private failure?: { error: unknown };

  constructor(
    private readonly snapshot: Snapshot,
    private readonly deadline: Deadline,
    private readonly locks?: Locks,
    private readonly readOnly = false,
  ) {}

  get(key: Bytes, ...more: unknown[]): Promise<Row | undefined> {
    return this.awaited(() => (checkNoMore("a transaction's get", more), this.row(key)));
  }

  getMany(keys: Bytes[], ...more: unknown[]): Promise<(Row | undefined)[]> {
    return this.awaited(() => (checkNoMore("a transaction's getMany", more), this.many(keys)));
  }

  scan(span: Span, options: ScanOptions = {}): Promise<Row[]> {
    return this.awaited(() => this.rows(span, options));
  }

  lookup(where: Where, options: ScanOptions = {}): Promise<Row[]> {
    return this.awaited(() => this.found(where, options));
  }

  put(key: Bytes, value: Bytes, ...more: unknown[]): void {
    this.call(() => (checkNoMore("a transaction's put", more), this.write(key, { value: toBytes(value) })));
  }

  delete(key: Bytes, ...more: unknown[]): void {
    this.call(() => (checkNoMore("a transaction's delete", more), this.write(key, {})));
  }

  add(key: Bytes, delta: number | bigint, ...more: unknown[]): void {
    this.call(() => {
      checkNoMore("a transaction's add", more);
      const own = this.writes.get(base64(key));
      this.write(key, needsStored(own) ? { delta: in64Bits((own?.delta ?? 0n) + deltaOf(delta)) } : { value: plus(own!.value, deltaOf(delta)) });
    });
  }

  /** Throws unless all the function's calls have succeeded. */
  checkWhole(): void {
    if (this.failure) throw this.failure.error;
    if (this.calls > 0) throw invalid("the transaction's function returned while one of its calls was under way; await everything inside it");
  }

  /** The refusal of a read for the snapshot's time, which came from a clock far ahead, or before a stop of all nodes. A new snapshot may do. */
  get uncovered(): Error | undefined {
    const error = this.failure?.error;
    return this.snapshot.at && hasCode(error, "not_covered", "conflict") ? (error as Error) : undefined;
  }

  /** Goes around all of each call that the function makes, from the checks of its arguments on. */
  private call<T>(body: () => T): T {
    if (this.ended) throw invalid("the transaction has ended: await everything inside its function");
    if (this.failure) throw this.failure.error;
    try {
      return body();
    } catch (error) {
      this.failure = { error };
      throw error;
    }
  }

  private async awaited<T>(body: () => Promise<T>): Promise<T> {
    this.calls++;
    try {
      return await this.call(body);
    } catch (error) {
      this.failure ??= { error };
      throw error;
    } finally {
      this.calls--;
    }
  }

  private async row(given: Bytes): Promise<Row | undefined> {
    const key = toBytes(given);
    const own = this.writes.get(base64(key));
    if (!needsStored(own)) return seen(own, undefined);
    return this.read(this.locks?.forKey(key), async () => {
      const row = await this.snapshot.get(key, this.deadline);
      this.reads.push(entryJson(key));
      return seen(own, row);
    });
  }

  private async many(given: Bytes[]): Promise<(Row | undefined)[]> {
    if (!Array.isArray(given)) throw invalid("the keys must be an array");
    const keys = Array.from(given, (key) => toBytes(key));
    const own = keys.map((key) => this.writes.get(base64(key)));
    const wanted = keys.filter((_, i) => needsStored(own[i]));
    if (wanted.length === 0) return own.map((w) => seen(w, undefined));
    // Each of these gives the next keys that are yet to be locked.
    const locks = wanted.flatMap((key) => this.locks?.forKey(key) ?? []);
    const stored = await this.read(locks, async () => {
      const rows = await this.snapshot.getMany(wanted, this.deadline);
      for (const key of wanted) this.reads.push(entryJson(key));
      return rows;
    });
    let next = 0;
    return own.map((w) => seen(w, needsStored(w) ? stored[next++] : undefined));
  }

  private async rows(span: Span, options: ScanOptions): Promise<Row[]> {
    checkFields("the options", options, "limit", "reverse");
    const { limit, reverse } = options;
    checkLimit(limit);
    const bounds = Bounds.of(span);
    const own = new Map([...this.writes].filter(([, w]) => bounds.contains(w.key)));
    const rows = [...own.values()].flatMap((w) => (needsStored(w) ? [] : (seen(w, undefined) ?? [])));
    const counters = [...own.values()].filter(needsStored).map((w) => w.key);
    if (counters.length > 0) rows.push(...((await this.many(counters)) as Row[]));
    // Each of its own writes may hide a stored row.
    const stored = { limit: limit && limit + own.size, reverse };
    return this.read(this.locks?.forScan({ ...bounds.json(), ...stored }), async () => {
      for await (const row of this.snapshot.scan(bounds, stored, this.deadline)) {
        if (!own.has(base64(row.keyBytes))) rows.push(row);
      }
      rows.sort((a, b) => Buffer.compare(a.keyBytes, b.keyBytes) * (reverse ? -1 : 1));
      const last = limit ? rows[limit - 1] : undefined;
      if (bounds.contains(bounds.from)) this.reads.push((last ? bounds.cut(last.keyBytes, reverse).covered : bounds).json());
      return rows.slice(0, limit);
    });
  }

  /** The node lays the transaction's writes over the result, since only it knows their place in the index. */
  private async found(where: Where, options: ScanOptions): Promise<Row[]> {
    checkFields("the options", options, "limit", "reverse");
    const pending = this.pending.filter((w) => !w.add); // A counter is in no index.
    const query = lookupJson(where, options);
    const request = { ...query, ...(!this.readOnly && { for_txn: true, pending }) };
    // Each of its own writes may hide a stored row.
    return this.read(this.locks?.forLookup({ ...query, limit: options.limit && options.limit + pending.length }), async () => {
      const all: Row[] = [];
      for await (const { rows, read } of this.snapshot.lookup(request, {}, this.deadline)) {
        all.push(...rows);
        this.reads.push({ lookup: read });
      }
      return all;
    });
  }

  private get pending(): Json[] {
    return [...this.writes.values()].map(({ key, value, delta }) =>
      delta === undefined ? { [value ? "put" : "delete"]: entryJson(key, value) } : { add: { ...entryJson(key), delta: String(delta) } },
    );
  }

  /** Returns the request that commits the transaction, or nothing if it did nothing. */
  end(): Json | undefined {
    this.ended = true;
    const then = this.pending;
    // A copy, since a read that was not awaited may yet end, and every copy of a commit must be the same.
    if (this.reads.length > 0) return { then, reads: [...this.reads], ...this.readAt };
    return then.length > 0 ? { then } : undefined;
  }

  private get readAt(): Json {
    return { read_timestamp: this.snapshot.at, stamp: this.snapshot.stamp };
  }

  /** The keys written, in base64. */
  get written(): Set<string> {
    return new Set(this.writes.keys());
  }

  private write(key: Bytes, what: Omit<Own, "key">): void {
    if (this.readOnly) throw invalid("a view cannot write; use update");
    this.writes.set(base64(key), { key: toBytes(key), ...what });
  }

  /** Reads begin in turn. None begins while another fixes the snapshot's timestamp, or a lock may move it. */
  private async read<T>(locks: ToLock | ToLock[] | undefined, read: () => Promise<T>): Promise<T> {
    const begun = this.turn.then(async () => {
      for (const lock of [locks ?? []].flat()) {
        const wanted = lock();
        if (wanted) await this.lock(wanted);
      }
      const result = read();
      const over: Promise<unknown> = result.catch(() => {}).then(() => this.underWay.delete(over));
      this.underWay.add(over);
      if (!this.snapshot.at) await over;
      return { result };
    });
    this.turn = begun;
    return (await begun).result;
  }

  /** A lock is no use on a stale row, so the snapshot moves up, but only if all that was read still holds there. */
  private async lock(wanted: Wanted): Promise<void> {
    let answer = await this.locks!.take({ ...wanted, ...this.readAt });
    if (!answer || answer.read_timestamp === this.snapshot.at) return;
    await Promise.all(this.underWay);
    if (this.reads.length > 0) answer = await this.locks!.take({ ...wanted, ...this.readAt, reads: this.reads });
    this.snapshot.note(answer?.read_timestamp, answer?.stamp);
  }
}
