import { base64, Bounds, type Bytes, checkFields, checkLimit, checkNoMore, entryJson, type Json, Row, type ScanOptions, type Span, toBytes } from "./data.js";
import type { Deadline } from "./deadline.js";
import { hasCode, invalid } from "./error.js";
import type { Locks, Wanted } from "./locks.js";
import { lookupJson, type Where } from "./lookup.js";
import type { Snapshot } from "./read.js";

/** One run of the function given to `Client.update`. It reads one snapshot, and sees its own writes. */
export interface Transaction {
  get(key: Bytes): Promise<Row | undefined>;
  /** A scan that reaches its limit has read only as far as its last row. */
  scan(span: Span, options?: ScanOptions): Promise<Row[]>;
  /** A row that enters or leaves the result before the commit makes the transaction run again. */
  lookup(where: Where, options?: ScanOptions): Promise<Row[]>;
  put(key: Bytes, value: Bytes): void;
  delete(key: Bytes): void;
}

/** Keeps a transaction's reads and writes, which the node checks and applies at the commit. */
export class Attempt implements Transaction {
  private readonly reads: Json[] = [];
  /** By key in base64. A deletion has no value. */
  private readonly writes = new Map<string, { key: Uint8Array; value?: Uint8Array }>();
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
  ) {}

  get(key: Bytes, ...more: unknown[]): Promise<Row | undefined> {
    return this.awaited(() => (checkNoMore("a transaction's get", more), this.row(key)));
  }

  scan(span: Span, options: ScanOptions = {}): Promise<Row[]> {
    return this.awaited(() => this.rows(span, options));
  }

  lookup(where: Where, options: ScanOptions = {}): Promise<Row[]> {
    return this.awaited(() => this.found(where, options));
  }

  put(key: Bytes, value: Bytes, ...more: unknown[]): void {
    this.call(() => (checkNoMore("a transaction's put", more), this.write(key, toBytes(value))));
  }

  delete(key: Bytes, ...more: unknown[]): void {
    this.call(() => (checkNoMore("a transaction's delete", more), this.write(key)));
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
    if (own) return own.value && new Row(key, toBytes(own.value));
    return this.read(this.locks?.forKey(key), async () => {
      const row = await this.snapshot.get(key, this.deadline);
      this.reads.push(entryJson(key));
      return row;
    });
  }

  private async rows(span: Span, options: ScanOptions): Promise<Row[]> {
    checkFields("the options", options, "limit", "reverse");
    const { limit, reverse } = options;
    checkLimit(limit);
    const bounds = Bounds.of(span);
    const own = new Map([...this.writes].filter(([, w]) => bounds.contains(w.key)));
    const rows = [...own.values()].flatMap((w) => (w.value ? [new Row(toBytes(w.key), toBytes(w.value))] : []));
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
    const request = { ...lookupJson(where, options), for_txn: true, pending: this.pending };
    return this.read(undefined, async () => {
      const all: Row[] = [];
      for await (const { rows, read } of this.snapshot.lookup(request, {}, this.deadline)) {
        all.push(...rows);
        this.reads.push({ lookup: read });
      }
      return all;
    });
  }

  private get pending(): Json[] {
    return [...this.writes.values()].map((w) => ({ [w.value ? "put" : "delete"]: entryJson(w.key, w.value) }));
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

  private write(key: Bytes, value?: Uint8Array): void {
    this.writes.set(base64(key), { key: toBytes(key), value });
  }

  /** Reads begin in turn. None begins while another fixes the snapshot's timestamp, or a lock may move it. */
  private async read<T>(lock: (() => Wanted | undefined) | undefined, read: () => Promise<T>): Promise<T> {
    const begun = this.turn.then(async () => {
      const wanted = lock?.();
      if (wanted) await this.lock(wanted);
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
