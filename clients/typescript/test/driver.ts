// Makes the calls that the scenes in test/clients ask for.
import { setMaxListeners } from "node:events";
import { createInterface } from "node:readline";
import { Client, type Transaction, type Version, WaybillError } from "../src/index.js";

const clients = new Map<string, Client>();
const talks = new Map<string, Talk>();
const thrown = new Error("the transaction's own");
const unhex = (word = "") => Buffer.from(word.slice(1), "hex");
const timeOf = (word?: string) => (word === "-" ? undefined : word);

function lend<T>(word: string | undefined, use: (buffer: Buffer) => T): T {
  const buffer = unhex(word);
  const result = use(buffer);
  buffer.fill(0xff);
  return result;
}

class Talk {
  readonly stop = new AbortController();
  private readonly inbox: string[][] = [];
  private wake = () => {};

  constructor(private readonly name: string) {
    setMaxListeners(0, this.stop.signal); // Each read under way listens.
  }

  hear(words: string[]): void {
    this.inbox.push(words);
    this.wake();
  }

  async serve(op: string, [first, ...a]: string[]): Promise<void> {
    try {
      if (op === "open") {
        clients.set(this.name, new Client(first!.split(","), { timeoutMs: +a[0]!, nodeTimeoutMs: +a[1]!, certsDir: a[2]!.slice(1) || undefined }));
      }
      this.say("ok", ...(await this.call(op, clients.get(first!)!, a)));
    } catch (error) {
      const known = error instanceof WaybillError ? error : undefined;
      const cancelled = this.stop.signal.aborted && [error, known?.cause].includes(this.stop.signal.reason);
      const code = known?.code ?? (cancelled ? "unavailable" : error === thrown ? "thrown" : "crash");
      this.say("err", code, known?.id, Buffer.from(cancelled ? "cancelled" : String(error)));
    } finally {
      talks.delete(this.name);
    }
  }

  private say(...words: unknown[]): void {
    console.log([this.name, ...words].map((w) => (w instanceof Uint8Array ? `x${Buffer.from(w).toString("hex")}` : (w ?? "-"))).join(" "));
    for (const word of words) if (word instanceof Uint8Array) word.fill(0xff);
  }

  private async call(op: string, db: Client, a: string[]): Promise<unknown[]> {
    const signal = this.stop.signal;
    switch (op) {
      case "open":
      case "close":
        return [];
      case "get": {
        const row = await db.get(unhex(a[0]), { asOf: timeOf(a[1]), signal });
        return [row?.valueBytes, row?.timestamp ?? 0];
      }
      case "many":
        return (await db.getMany(a.slice(1).map(unhex), { asOf: timeOf(a[0]) })).map((row) => row?.valueBytes);
      case "count":
        return [await db.count({ prefix: unhex(a[0]) })];
      case "scan":
        for await (const row of db.scan({ from: unhex(a[0]), to: unhex(a[1]) }, { limit: +a[2]! || undefined, reverse: a[3] === "reverse", signal })) {
          this.say("item", row.keyBytes, row.valueBytes, 0);
        }
        return [];
      case "lookup": {
        const where = { index: a[0]!, equals: [`${unhex(a[1])}`], atLeast: +a[2]! };
        for await (const row of db.lookup(where, { limit: +a[3]! || undefined, reverse: a[4] === "reverse", signal })) this.say("item", row.keyBytes);
        return [];
      }
      case "cursor": {
        const { cursor, asOf } = await db.cursor({ prefix: unhex(a[0]) });
        return [cursor, asOf];
      }
      case "changes": {
        let left = +a[2]!;
        for await (const change of db.changes({ prefix: unhex(a[0]) }, { cursor: timeOf(a[1]), follow: left > 0, signal })) {
          if (!("row" in change)) continue;
          this.say("item", change.row.keyBytes, change.deleted ? undefined : change.row.valueBytes, change.row.timestamp);
          if (--left === 0) break;
        }
        return [];
      }
      case "now":
        return [await db.now()];
      case "since": {
        const keys = [];
        for await (const change of db.changes({ prefix: "" }, { since: a[0], unproven: a[1] === "unproven" })) if ("row" in change) keys.push(change.row.keyBytes);
        return keys;
      }
      case "put":
        return [await db.put(unhex(a[0]), unhex(a[1]), { signal })];
      case "add": {
        const writes = [{ add: { key: unhex(a[1]), delta: 1 } }, { put: { key: unhex(a[2]), value: unhex(a[3]) } }];
        const result = await db.txn({ id: timeOf(a[0]) && unhex(a[0]).toString(), if: [{ key: unhex(a[2]), absent: true }], writes });
        return [result.timestamp, ...result.counters];
      }
      case "status": {
        const outcome = await db.txnStatus(a[0]!);
        return [outcome.state, outcome.state === "committed" ? outcome.timestamp : 0];
      }
      case "update":
        return [(await db.update((tx) => this.run(tx), { signal })).timestamp];
      case "view":
        return [(await db.view((tx) => this.run(tx as Transaction), { signal })).timestamp];
      case "fingerprint": {
        const { rows, fingerprint } = await db.fingerprint({ prefix: unhex(a[0]) });
        return [rows, fingerprint];
      }
      case "history":
        for await (const version of db.history(unhex(a[0]))) this.say("item", ...wordsOf(version));
        return [];
      case "wait": {
        const version = await db.wait(unhex(a[0]), a[1]!, { timeoutMs: +a[2]!, signal });
        return version ? wordsOf(version) : [];
      }
      case "time":
        return measure(db, a[0] === "get", unhex(a[1]).toString(), +a[2]!, +a[3]!, +a[4]!);
    }
    throw new Error(op);
  }

  private async run(tx: Transaction): Promise<void> {
    for (this.say("run"); ; ) {
      if (this.inbox.length === 0) await new Promise<void>((resolve) => (this.wake = resolve));
      const order = this.inbox.shift()!;
      if (order[0] === "return") return;
      await this.step(tx, order);
    }
  }

  private async step(tx: Transaction, [op, ...words]: string[]): Promise<void> {
    const [key, other, rows] = words;
    if (op === "get" || op === "lock") this.say("got", ...(await Promise.all(words.map((w) => lend(w, (k) => tx.get(k))))).map((row) => row?.valueBytes));
    else if (op === "scan") this.say("got", ...(await tx.scan({ from: unhex(key), to: unhex(other) })).map((row) => row.keyBytes));
    else if (op === "lookup") this.say("got", ...(await tx.lookup({ index: key!, equals: [`${unhex(other)}`] }, { limit: +rows! || undefined })).map((row) => row.keyBytes));
    else if (op === "put") lend(key, (k) => lend(other, (value) => tx.put(k, value)));
    else if (op === "delete") lend(key, (k) => tx.delete(k));
    else if (op === "try") await this.step(tx, words).catch(() => this.say("got", "caught"));
    else if (op === "bad") await (key === "put" ? tx.put("a", "\ud83d") : key === "get" ? tx.get("\ud83d") : tx.scan({ prefix: "\ud83d" }));
    else if (op === "fan") await Promise.all(Array.from({ length: +other! }, (_, worker) => readAndWrite(tx, `${unhex(key)}${worker}/`, +rows!)));
    else if (op === "stray") readAndWrite(tx, `${unhex(key)}`, 1).catch(() => {});
    else throw thrown;
  }
}

function wordsOf({ row, deleted, timestamp }: Version): unknown[] {
  return [row.keyBytes, deleted ? undefined : row.valueBytes, timestamp];
}

async function readAndWrite(tx: Transaction, prefix: string, rows: number): Promise<void> {
  await tx.get(prefix);
  for (let i = 0; i < rows; i++) tx.put(prefix + i, "");
}

async function measure(db: Client, gets: boolean, prefix: string, keys: number, callers: number, seconds: number): Promise<number[]> {
  const took: number[] = [];
  const end = performance.now() + 1000 * seconds;
  await Promise.all(Array.from({ length: callers }, async () => {
    for (let began; (began = performance.now()) < end; took.push(Math.round(1000 * (performance.now() - began)))) {
      const key = prefix + Math.floor(Math.random() * keys);
      await (gets ? db.get(key) : db.update(async (tx) => tx.put(key, (await tx.get(key))!.valueBytes)));
    }
  }));
  took.sort((a, b) => a - b);
  return [took.length, took[took.length >> 1]!, took[Math.floor(took.length * 0.99)]!];
}

for await (const line of createInterface(process.stdin)) {
  const [name, mark, ...words] = line.split(" ") as [string, string, ...string[]];
  if (mark === "new") void talks.set(name, new Talk(name)).get(name)!.serve(words[0]!, words.slice(1));
  else if (mark === "cancel") talks.get(name)?.stop.abort();
  else talks.get(name)?.hear([mark, ...words]);
}
process.exit(0);
