import { randomBytes } from "node:crypto";
import { base64, type Json, type Timestamp } from "./data.js";
import { Deadline } from "./deadline.js";
import type { Transport } from "./transport.js";

/** A run renews its locks after so many conflicts, if an earlier one was long. Shorter ones get through because locks last longer with each. */
const renewAfter = 3;
const longRunMs = 1000;
const renewEveryMs = 100;
/** A call for more might take longer than a node may be silent, and nothing renews its locks until it has ended. */
const keysAtOnce = 1000;
/** Bounds the wait to give back locks, which would also end by themselves. */
const releaseMs = 1000;

export type Wanted = { keys: Json[] } | { scan: Json } | { lookup: Json };

/** Names one run of a transaction, whose place in a queue goes by `since`. */
export function newOwner(since: Timestamp, conflicts: number) {
  return { id: String(randomBytes(8).readBigUInt64BE() | 1n), since, conflicts };
}

/** Decides what each run of one transaction locks, as the Go client does: nothing, then what the first wrote, then all that it reads. */
export class Contention {
  private conflicts = 0;
  private since?: Timestamp;
  private contested?: Set<string>;
  private began = 0;
  private longestMs = 0;

  constructor(
    private readonly transport: Transport,
    private readonly deadline: Deadline,
  ) {}

  begin(): Locks | undefined {
    this.began = performance.now();
    if (!this.since) return undefined;
    const owner = newOwner(this.since, this.conflicts);
    const renewForMs = this.conflicts >= renewAfter && this.longestMs >= longRunMs ? 2 * this.longestMs : 0;
    return new Locks(this.transport, this.deadline, owner, this.contested, renewForMs);
  }

  lost(readAt: Timestamp | undefined, written: Set<string>): void {
    this.since ??= readAt;
    this.contested = ++this.conflicts === 1 ? written : undefined;
    this.longestMs = Math.max(this.longestMs, performance.now() - this.began);
  }
}

/** One run's locks. They only save retries, so a run that cannot have them goes on without. */
export class Locks {
  /** The keys that have been wanted, in base64, and those of them that have not been asked for yet. */
  private readonly known = new Set<string>();
  private readonly unasked: Json[] = [];
  /** The node's names for the locks, by their JSON. */
  private readonly held = new Map<string, Json>();
  private stopped = false;
  private renewal?: NodeJS.Timeout;

  /** Without `only`, it locks all that is read. Renewal ends after a time, since the function may hang. */
  constructor(
    private readonly transport: Transport,
    private readonly deadline: Deadline,
    private readonly owner: Json,
    private readonly only: Set<string> | undefined,
    renewForMs: number,
  ) {
    if (renewForMs > 0) this.renew(new Deadline(Math.min(renewForMs, deadline.leftMs), deadline.signal));
  }

  /** Returns what gives the keys to lock when the read has its turn. Reads that were made together are locked together. */
  forKey(key: Uint8Array): (() => Wanted | undefined) | undefined {
    const name = base64(key);
    if (this.known.has(name) || (this.only && !this.only.has(name))) return undefined;
    this.known.add(name);
    this.unasked.push({ key_base64: name });
    return () => (this.unasked.length > 0 ? { keys: this.unasked.splice(0, keysAtOnce) } : undefined);
  }

  forScan(scan: Json): (() => Wanted) | undefined {
    return this.only ? undefined : () => ({ scan });
  }

  forLookup(lookup: Json): (() => Wanted) | undefined {
    return this.only ? undefined : () => ({ lookup });
  }

  /** Returns the answer, whose timestamp shows the newest of what it has locked, or nothing if that failed. */
  async take(request: Json): Promise<Json | undefined> {
    if (this.stopped) return undefined;
    const answer = await this.send(request, this.deadline);
    for (const lock of (answer?.held ?? []) as Json[]) this.held.set(JSON.stringify(lock), lock);
    this.stopped ||= !answer;
    return answer;
  }

  ownerForCommit(): Json | undefined {
    return this.held.size > 0 ? { ...this.owner, several: this.held.size > 1 } : undefined;
  }

  /** A commit gives up its locks itself. */
  committed(): void {
    this.held.clear();
  }

  async release(): Promise<void> {
    this.stopped = true;
    clearTimeout(this.renewal);
    if (this.held.size > 0) await this.send({ release: [...this.held.values()] }, new Deadline(Math.min(releaseMs, this.deadline.leftMs)));
  }

  private renew(until: Deadline): void {
    this.renewal = setTimeout(async () => {
      if (this.held.size > 0) await this.send({ renew: [...this.held.values()] }, until);
      if (!this.stopped && until.leftMs > 0) this.renew(until);
    }, renewEveryMs);
  }

  private send(request: Json, deadline: Deadline): Promise<Json | undefined> {
    return this.transport.send("/v1/lock", { owner: { ...this.owner, several: this.held.size > 0 }, ...request }, deadline).catch(() => undefined);
  }
}
