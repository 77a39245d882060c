import { type Bytes, entryJson, type Json, type Row, rowOf, type Timestamp } from "./data.js";
import { Deadline } from "./deadline.js";
import { invalid } from "./error.js";
import type { CallOptions, Transport } from "./transport.js";

/** A node ends a wait at its time, and may take so long for its last read. */
const marginMs = 1000;
/** The longest wait that one request asks for. */
const requestMs = 3_600_000;

/** A committed version. A deletion's row has an empty value. `import` is the job that wrote it, if any. */
export interface Version {
  row: Row;
  timestamp: Timestamp;
  deleted: boolean;
  import?: string;
  author?: string;
}

export interface WaitOptions extends CallOptions {
  /** How long to wait, which may be `Infinity`. By default, the client's timeout. */
  timeoutMs?: number;
  /** Lets the time lie before a stop of all nodes, though writes may have been lost there. */
  unproven?: boolean;
}

/** Reads a version of a key, which is given as `entryJson` gives it. */
export function versionOf(key: Json, line: Json): Version {
  const deleted = line.deleted === true;
  const row = rowOf({ ...key, ...line, ...(deleted && { value: "" }) });
  return { row, timestamp: row.timestamp!, deleted, import: line.import as string | undefined, author: line.author as string | undefined };
}

export async function wait(transport: Transport, key: Bytes, after: Timestamp, options: WaitOptions): Promise<Version | undefined> {
  const { unproven, signal, timeoutMs = transport.deadline({ signal }).leftMs } = options;
  if (typeof timeoutMs !== "number" || !(timeoutMs >= 0)) throw invalid("a timeout is a number of milliseconds");
  // It would mean another time when the request is sent again.
  if (typeof after !== "string" || after.startsWith("-")) throw invalid("wait after a timestamp, such as that of the key's last version");
  const request = { ...entryJson(key), after, ...(unproven ? { unproven } : { stamp: transport.stamps.of(after) }) };
  for (const deadline = new Deadline(timeoutMs + marginMs, signal); ; ) {
    const waitMs = Math.max(deadline.leftMs - marginMs, 0);
    try {
      const line = await transport.send("/v1/wait", { ...request, timeout: `${Math.floor(Math.min(waitMs, requestMs))}ms` }, deadline, { waits: true });
      if (!line.timed_out) return versionOf({}, line);
      if (waitMs <= requestMs) return undefined;
    } catch (error) {
      await deadline.retryAfter(error);
    }
  }
}
