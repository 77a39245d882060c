import { createHash, type Hash } from "node:crypto";
import { type Bounds, type Json, type Row, rowOf, type Timestamp, toBytes } from "./data.js";
import { Deadline } from "./deadline.js";
import { invalid, NoAnswer, WaybillError } from "./error.js";
import type { CallOptions, Line, Transport } from "./transport.js";

export interface ChangesOptions extends CallOptions {
  /** The changes go on exactly after this cursor, which must be of the same span and part. */
  cursor?: string;
  /** In place of `cursor`, they start after this time. With `follow` both may be left out, for the present. */
  since?: string;
  /** Lets `since` lie before a stop of all nodes, though only a cursor shows whether writes were lost there. */
  unproven?: boolean;
  /** They end with this time, by default the present. */
  until?: string;
  follow?: boolean;
  /** `"3/16"` gives the keys of the third of 16 consumers. */
  part?: string;
}

/**
 * A committed version, or word that all up to a time have been given. A deletion's row has an empty value.
 * A cursor is where to go on after the change. At least every 100,000th version has one, and so has each resolved time.
 */
export type Change = ({ row: Row; deleted: boolean; import?: string; author?: string } | { resolved: Timestamp }) & { cursor?: string };

/** If its node fails, a feed goes on at another, with no gap and no repeat. */
export async function* changes(transport: Transport, bounds: Bounds, options: ChangesOptions): AsyncGenerator<Change> {
  let { cursor, since, unproven, until, follow, part, ...call } = options;
  if (unproven && !since) throw invalid("unproven goes only with since");
  const stamp = transport.stamps.of(since);
  // A period comes in key order. If it is cut short, all was given up to its last row, and what came since the cursor is read again.
  let cut: { last: Pick<Row, "keyBytes" | "timestamp">; newest: Timestamp; sum: Hash; resolving?: Timestamp } | undefined;
  // Rows that are only skipped are no progress. Once it has begun, a follower waits out any outage.
  const renewed = () => (follow ? new Deadline(Infinity, call.signal) : transport.deadline(call));
  for (let deadline = transport.deadline(call); ; ) {
    const given = cut?.last;
    // A later end could add versions among those that were given. If the period's own is not known, their newest time will do.
    const end = !cut || (until && !until.startsWith("-")) ? undefined : (cut.resolving ?? cut.newest);
    const whole = !end || (end === cut?.resolving && !follow);
    const period = !end ? { until, follow } : cursor || cut?.resolving ? { resolving: end } : { until: end };
    const proof = cursor !== undefined ? {} : unproven ? { unproven } : { stamp };
    const request = { ...bounds.json(), part, cursor, since, ...proof, ...period };
    try {
      let [done, first] = [false, true];
      let resolving: Timestamp | undefined;
      let skipped = cut && createHash("sha256");
      for await (const { line, headers } of withCursors(transport.lines("/v1/changes", request, deadline))) {
        // A time such as "-5m" would mean another one when it is sent again.
        if (first) [since, first] = [headers.get("Waybill-Since") ?? since, false];
        if (!end) until = headers.get("Waybill-Until") ?? until;
        done = line.done === true;
        if (done) continue;
        resolving = (line.resolving as Timestamp | undefined) ?? (line.resolved ? undefined : resolving);
        const change = changeOf(line);
        if (skipped && "row" in change && compare(change.row, given!) <= 0) {
          skipped.update(version(change.row));
          continue;
        }
        if (skipped && !skipped.digest().equals(cut!.sum.copy().digest())) throw lost();
        skipped = undefined;
        if (change.cursor) {
          [cursor, since, cut] = [change.cursor, undefined, undefined];
        } else if ("row" in change) {
          const { keyBytes, timestamp } = change.row;
          const newest = cut && BigInt(cut.newest) > BigInt(timestamp!) ? cut.newest : timestamp!;
          const sum = (cut?.sum ?? createHash("sha256")).update(version(change.row));
          cut = { last: { keyBytes: toBytes(keyBytes), timestamp }, newest, sum, resolving: cut ? cut.resolving : resolving };
        }
        yield change;
        deadline = renewed();
      }
      if (!done) throw new NoAnswer("the changes were cut short");
      if (whole) return;
    } catch (error) {
      // If a proxy has dropped the header that says what "-5m" meant, going on would leave a gap.
      if (cut && since?.startsWith("-")) throw error;
      await deadline.retryAfter(error);
    }
  }
}

/** Joins each line that has only a cursor to the version before it. Some line always follows a version, so none waits for long. */
async function* withCursors(lines: AsyncIterable<Line>): AsyncGenerator<Line> {
  let held: Line | undefined;
  let failure: { error: unknown } | undefined;
  try {
    for await (const next of lines) {
      const isVersion = next.line.timestamp !== undefined;
      const onlyCursor = !isVersion && !next.line.resolved && !next.line.done;
      if (held && onlyCursor) held.line.cursor = next.line.cursor;
      if (held) yield held;
      held = isVersion ? next : undefined;
      if (!isVersion && !onlyCursor) yield next;
    }
  } catch (error) {
    failure = { error };
  }
  if (held) yield held;
  if (failure) throw failure.error;
}

function changeOf(line: Json): Change {
  const cursor = line.cursor ? { cursor: line.cursor as string } : {};
  if (line.resolved) return { resolved: line.resolved as Timestamp, ...cursor };
  const author = typeof line.author === "string" ? { author: line.author } : {};
  return { row: rowOf({ value_base64: "", ...line }), deleted: line.deleted === true, import: line.import as string | undefined, ...author, ...cursor };
}

function compare(a: Row, b: Pick<Row, "keyBytes" | "timestamp">): number {
  return Buffer.compare(a.keyBytes, b.keyBytes) || Number(BigInt(a.timestamp!) - BigInt(b.timestamp!));
}

function version(row: Row): string {
  return `${Buffer.from(row.keyBytes).toString("hex")} ${row.timestamp}\n`;
}

function lost(): WaybillError {
  return new WaybillError({ code: "not_covered", windows: [], message: "the cluster has lost changes that it gave; build the consumer again from a scan" });
}
