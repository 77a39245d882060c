import { createHash, type Hash } from "node:crypto";
import { type Bounds, type Json, type Row, rowOf, type Timestamp, toBytes } from "./data.js";
import { WaybillError } from "./error.js";
import { type CallOptions, Deadline, NoAnswer, passes, type Transport } from "./transport.js";

export interface ChangesOptions extends CallOptions {
  /** The changes start after this time. With `follow` it may be left out, for the present. */
  since?: string;
  /** They end with this time, by default the present. */
  until?: string;
  follow?: boolean;
}

/** A committed version, or word that all up to a time have been given. A deletion's row has an empty value. */
export type Change = { row: Row; deleted: boolean; import?: string } | { resolved: Timestamp };

/** If its node fails, a feed goes on at another, with no gap and no repeat. */
export async function* changes(transport: Transport, bounds: Bounds, { since, until, follow, ...call }: ChangesOptions): AsyncGenerator<Change> {
  // A period comes in key order. Of one that was cut short, all was given up to its last row. It is read again to the same end.
  let cut: { last: Pick<Row, "keyBytes" | "timestamp">; newest: Timestamp; sum: Hash; end?: Json } | undefined;
  // Rows that are only skipped are no progress. Once it has begun, a follower waits out any outage.
  const renewed = () => (follow ? new Deadline(Infinity, call.signal) : transport.deadline(call));
  for (let deadline = transport.deadline(call); ; ) {
    const given = cut?.last;
    // A cluster that keeps no record of positions names no end. The newest time that was given will do there.
    const end = cut?.end;
    const period: Json = cut ? { since, ...(end ?? { until: cut.newest }) } : { since, until, follow };
    try {
      let [done, first] = [false, true];
      let skipped = cut && createHash("sha256");
      const endSkipping = () => {
        if (skipped && !skipped.digest().equals(cut!.sum.copy().digest())) throw lost(since);
        skipped = undefined;
      };
      for await (const { line, headers } of transport.lines("/v1/changes", { ...bounds.json(), ...period }, deadline.leftMs, call.signal)) {
        // A time such as "-5m" would mean another one when it is sent again.
        if (first) [since, first] = [headers.get("Waybill-Since") ?? since, false];
        if (!given) until = headers.get("Waybill-Until") ?? until;
        if ((done = line.done === true)) continue;
        if (line.resolved) {
          endSkipping();
          [since, cut] = [line.resolved as Timestamp, undefined];
          yield { resolved: since };
          deadline = renewed();
          continue;
        }
        const row = rowOf({ value_base64: "", ...line });
        if (given && (Buffer.compare(row.keyBytes, given.keyBytes) || Number(BigInt(row.timestamp!) - BigInt(given.timestamp!))) <= 0) {
          skipped?.update(version(row));
          continue;
        }
        endSkipping();
        const sum = (cut?.sum ?? createHash("sha256")).update(version(row));
        const last = { keyBytes: toBytes(row.keyBytes), timestamp: row.timestamp };
        const newest = cut && BigInt(cut.newest) > BigInt(row.timestamp!) ? cut.newest : row.timestamp!;
        cut = { last, sum, newest, end: cut ? cut.end : endOf(line, until) };
        yield { row, deleted: line.deleted === true, import: line.import as string | undefined };
        deadline = renewed();
      }
      if (!done) throw new NoAnswer("the changes were cut short");
      if (!given || (end && !follow)) return;
    } catch (error) {
      // If a proxy has dropped the header that says what "-5m" meant, going on would leave a gap.
      if (cut && since?.startsWith("-")) throw error;
      if (!passes(error) || !(await deadline.backOff())) throw error;
    }
  }
}

/** Returns the fields that ask again for the end of the period which a line begins, if that is known. */
function endOf({ resolving }: Json, until: string | undefined): Json | undefined {
  if (resolving) return { resolving };
  return until && !until.startsWith("-") ? { until } : undefined;
}

function version(row: Row): string {
  return `${Buffer.from(row.keyBytes).toString("hex")} ${row.timestamp}\n`;
}

function lost(since: string | undefined): WaybillError {
  return new WaybillError({ code: "not_covered", windows: [], message: `the cluster has lost changes that were given after ${since}; build the consumer again from a scan` });
}
