import { base64, Bounds, type Bytes, checkFields, checkLimit, entryJson, type Json, Row, type ScanOptions, type Span, toBytes } from "./data.js";
import { invalid } from "./error.js";
import type { Snapshot } from "./read.js";
import type { Deadline } from "./transport.js";

/** One run of the function given to `Client.update`. It reads one snapshot, and sees its own writes. */
export interface Transaction {
  get(key: Bytes): Promise<Row | undefined>;
  /** A scan that reaches its limit has read only as far as its last row. */
  scan(span: Span, options?: ScanOptions): Promise<Row[]>;
  put(key: Bytes, value: Bytes): void;
  delete(key: Bytes): void;
}

/** Keeps a transaction's reads and writes, which the node checks and applies at the commit. */
export class Attempt implements Transaction {
  private readonly reads: Json[] = [];
  /** By key in base64. A deletion has no value. */
  private readonly writes = new Map<string, { key: Uint8Array; value?: Uint8Array }>();
  private firstRead: Promise<unknown> = Promise.resolve();
  private ended = false;

  constructor(
    private readonly snapshot: Snapshot,
    private readonly deadline: Deadline,
  ) {}

  async get(given: Bytes): Promise<Row | undefined> {
    const key = toBytes(given);
    const own = this.writes.get(base64(key));
    if (own) return own.value && new Row(key, toBytes(own.value));
    this.reads.push(entryJson(key));
    return this.read(() => this.snapshot.get(key, this.deadline));
  }

  async scan(span: Span, options: ScanOptions = {}): Promise<Row[]> {
    checkFields("the options", options, "limit", "reverse");
    const { limit, reverse } = options;
    checkLimit(limit);
    const bounds = Bounds.of(span);
    const own = new Map([...this.writes].filter(([, w]) => bounds.contains(w.key)));
    const rows = [...own.values()].flatMap((w) => (w.value ? [new Row(toBytes(w.key), toBytes(w.value))] : []));
    await this.read(async () => {
      // Each of its own writes may hide a stored row.
      const stored = { limit: limit && limit + own.size, reverse, signal: this.deadline.signal };
      for await (const row of this.snapshot.scan(bounds, stored)) {
        if (!own.has(base64(row.keyBytes))) rows.push(row);
      }
    });
    rows.sort((a, b) => Buffer.compare(a.keyBytes, b.keyBytes) * (reverse ? -1 : 1));
    const last = limit ? rows[limit - 1] : undefined;
    if (bounds.contains(bounds.from)) this.reads.push((last ? bounds.cut(last.keyBytes, reverse).covered : bounds).json());
    return rows.slice(0, limit);
  }

  put(key: Bytes, value: Bytes): void {
    this.write(key, toBytes(value));
  }

  delete(key: Bytes): void {
    this.write(key);
  }

  /** Returns the request that commits the transaction, or nothing if it did nothing. */
  end(): Json | undefined {
    this.ended = true;
    const then = [...this.writes.values()].map((w) => ({ [w.value ? "put" : "delete"]: entryJson(w.key, w.value) }));
    return then.length + this.reads.length === 0 ? undefined : { then, reads: this.reads, read_timestamp: this.snapshot.at };
  }

  private write(key: Bytes, value?: Uint8Array): void {
    if (this.ended) throw invalid("the transaction has ended: await everything inside its function");
    this.writes.set(base64(key), { key: toBytes(key), value });
  }

  /** Reads take turns until one of them has fixed the snapshot's timestamp. */
  private read<T>(read: () => Promise<T>): Promise<T> {
    if (this.snapshot.at) return read();
    const turn = this.firstRead.then(() => (this.snapshot.at ? undefined : read().then((result) => ({ result }))));
    this.firstRead = turn.catch(() => {});
    return turn.then((first) => (first ? first.result : read()));
  }
}
