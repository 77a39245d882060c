import { type Bounds, type Bytes, checkLimit, entryJson, type Json, type Row, rowOf, rowsOf, type ScanOptions, type Timestamp, toBytes } from "./data.js";
import type { Deadline } from "./deadline.js";
import { invalid, NoAnswer } from "./error.js";
import type { CallOptions, Transport } from "./transport.js";
import { type Version, versionOf } from "./versions.js";

const maxKeyBytes = 4096;

/** Reads at one timestamp. If none is given, the first answer sets it, and no other read may be under way until then. */
export class Snapshot {
  /** Set if the caller named no time. Gets, scans and lookups say so, since they must not pass over the rows of a restore that was under way. */
  private readonly ofPresent: true | undefined;
  /** That of its time or else of its first answer, so that all its reads are of one history. */
  stamp?: string;

  constructor(
    private readonly transport: Transport,
    public at?: Timestamp,
    /** Set if the snapshot is for one call. */
    private readonly alone = false,
  ) {
    this.ofPresent = at === undefined || undefined;
    this.stamp = transport.stamps.of(at);
  }

  /** Takes the time that an answer gives. */
  note(time: unknown, stamp: unknown): void {
    this.at = (time as Timestamp | null | undefined) ?? this.at;
    // A stamp goes only with a timestamp.
    if (this.fixed) this.stamp ??= (stamp as string | null | undefined) || undefined;
  }

  /** The fields by which a read names its time. */
  get moment(): Json {
    return { as_of: this.at, stamp: this.stamp };
  }

  private get mannerOfLookups(): { ofPresent: boolean } {
    return { ofPresent: this.at !== undefined && this.ofPresent === true };
  }

  private get mannerOfGets(): { alone: boolean; ofPresent: boolean } {
    return { alone: this.alone, ...this.mannerOfLookups };
  }

  private get fixed(): boolean {
    return /^\d+$/.test(this.at ?? "");
  }

  async get(key: Bytes, deadline: Deadline): Promise<Row | undefined> {
    const answer = await this.transport.ask("/v1/get", { ...entryJson(key), ...this.moment }, deadline, this.mannerOfGets);
    this.note(answer.read_timestamp, answer.stamp);
    return answer.error ? undefined : rowOf(answer);
  }

  async getMany(keys: Bytes[], deadline: Deadline): Promise<(Row | undefined)[]> {
    if (!Array.isArray(keys)) throw invalid("the keys must be an array");
    if (keys.length === 0) return [];
    const answer = await this.transport.ask("/v1/get", { keys: Array.from(keys, (key) => entryJson(key)), ...this.moment }, deadline, this.mannerOfGets);
    this.note(answer.read_timestamp, answer.stamp);
    return rowsOf(answer.rows);
  }

  /** If its node fails, a scan goes on at another, after its last row and at the same timestamp. Without `whole`, each step has the timeout. */
  async *scan(rest: Bounds, { limit, reverse, ...call }: ScanOptions & CallOptions, whole?: Deadline): AsyncGenerator<Row> {
    checkLimit(limit);
    requests: for (let deadline = whole ?? this.transport.deadline(call); limit !== 0; ) {
      let last: Uint8Array | undefined;
      try {
        const request = { ...rest.json(), ...this.moment, of_present: this.at ? this.ofPresent : undefined, limit, reverse };
        for await (const { line, headers } of this.transport.lines("/v1/scan", request, deadline, whole !== undefined, { alone: this.alone })) {
          this.note(line.read_timestamp ?? headers.get("Waybill-Read-Timestamp"), line.stamp ?? headers.get("Waybill-Stamp"));
          if (line.read_timestamp) continue;
          // A proxy has dropped the header. Nothing could be read on in the same snapshot, so start again at a known one.
          if (!this.fixed) {
            await this.fix(rest, deadline);
            continue requests;
          }
          if (line.done) return;
          if (limit !== undefined) limit--;
          const row = rowOf(line);
          last = toBytes(row.keyBytes);
          yield row;
        }
        throw new NoAnswer("the scan was cut short");
      } catch (error) {
        if (last) [rest, deadline] = [rest.cut(last, reverse).rest, whole ?? this.transport.deadline(call)];
        await deadline.retryAfter(error);
      }
    }
  }

  /** Yields the pages of a lookup. Without `whole`, each has the timeout. */
  async *lookup(first: Json, call: CallOptions, whole?: Deadline): AsyncGenerator<{ rows: Row[]; read?: string }> {
    for (let request = first; ; ) {
      const page = await this.transport.ask("/v1/lookup", { ...request, ...this.moment }, whole ?? this.transport.deadline(call), this.mannerOfLookups);
      this.note(page.read_timestamp, page.stamp);
      const rows = (page.rows as Json[]).map((row) => rowOf(row));
      const limit = request.limit === undefined ? undefined : (request.limit as number) - rows.length;
      yield { rows, read: page.read as string | undefined };
      if (!page.next || limit === 0) return;
      request = { ...request, limit, after: page.next };
    }
  }

  /** Each page has the timeout. */
  async *history(given: Bytes, call: CallOptions): AsyncGenerator<Version> {
    const key = entryJson(given);
    let after: unknown;
    do {
      const page = await this.transport.ask("/v1/history", { ...key, ...this.moment, after }, this.transport.deadline(call));
      this.note(page.read_timestamp, page.stamp);
      for (const line of page.versions as Json[]) yield versionOf(key, line);
      after = page.next;
    } while (after);
  }

  /** Fixes the timestamp at one that shows every acknowledged commit. */
  async fixNow(deadline: Deadline): Promise<void> {
    const { timestamp, stamp } = await this.transport.ask("/v1/now", {}, deadline);
    this.note(timestamp, stamp);
  }

  /** Fixes the timestamp, and returns the cursor that a scan of some keys ends with. */
  async cursor(bounds: Bounds, call: CallOptions): Promise<string> {
    const deadline = this.transport.deadline(call);
    if (!this.fixed) await this.fix(bounds, deadline);
    for (const request = { ...bounds.json(), ...this.moment, limit: 1, with_cursor: true }; ; ) {
      try {
        for await (const { line } of this.transport.lines("/v1/scan", request, deadline)) if (line.cursor) return line.cursor as string;
        throw new NoAnswer("the scan was cut short");
      } catch (error) {
        await deadline.retryAfter(error);
      }
    }
  }

  /** Turns the present, or a time such as "-5m", into a timestamp. It reads within the span, since the caller may be allowed no other keys. */
  private async fix({ from }: Bounds, deadline: Deadline): Promise<void> {
    if (this.at) {
      await this.get(from.length > 0 ? from.subarray(0, maxKeyBytes) : "\0", deadline);
    } else {
      await this.fixNow(deadline);
    }
  }
}
