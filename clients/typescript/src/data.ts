import { invalid } from "./error.js";

/** A key or a value. A string stands for its UTF-8. */
export type Bytes = string | Uint8Array;

/** Nanoseconds since 1970, in decimal. It does not fit a number, so compare two with `BigInt`. */
export type Timestamp = string;

/** The keys with a prefix, or those from `from` up to but excluding `to`. `{}` is all keys. */
export type Span = { prefix: Bytes; from?: never; to?: never } | { prefix?: never; from?: Bytes; to?: Bytes };

export interface ScanOptions {
  limit?: number;
  reverse?: boolean;
}

export type Json = Record<string, unknown>;

const utf8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

export class Row {
  constructor(
    readonly keyBytes: Uint8Array,
    readonly valueBytes: Uint8Array,
    /** When the version was committed. Scans and a transaction's own writes have none. */
    readonly timestamp?: Timestamp,
  ) {}

  /** The key as text. It throws if the key is not UTF-8. */
  get key(): string {
    return utf8.decode(this.keyBytes);
  }

  /** The value as text. It throws if the value is not UTF-8. */
  get value(): string {
    return utf8.decode(this.valueBytes);
  }
}

/** Copies the bytes. Half of a surrogate pair is refused, since it would be stored as another character. */
export function toBytes(data: Bytes): Uint8Array {
  if (data instanceof Uint8Array) return Buffer.from(data);
  if (typeof data !== "string") throw invalid("a key or value must be a string or a Uint8Array");
  if (/\p{Surrogate}/u.test(data)) throw invalid("a key or value holds half of a surrogate pair");
  return Buffer.from(data);
}

export function base64(data: Bytes): string {
  return Buffer.from(toBytes(data)).toString("base64");
}

/** Gives a key, with or without a value, as the API takes it. */
export function entryJson(key: Bytes, value?: Bytes): Json {
  return { key_base64: base64(key), value_base64: value === undefined ? undefined : base64(value) };
}

export function rowOf(json: Json): Row {
  const field = (name: string) =>
    name in json ? Buffer.from(json[name] as string) : Buffer.from(json[`${name}_base64`] as string, "base64");
  return new Row(field("key"), field("value"), json.timestamp as Timestamp | undefined);
}

/** Reads a list in which some keys may be absent. */
export function rowsOf(list: unknown): (Row | undefined)[] {
  return ((list ?? []) as Json[]).map((row) => (row.absent ? undefined : rowOf(row)));
}

/** A span's two bounds. An empty one is unbounded. */
export class Bounds {
  constructor(
    readonly from: Uint8Array,
    readonly to: Uint8Array,
  ) {}

  static of(span: Span): Bounds {
    checkFields("a span", span, "prefix", "from", "to");
    if (span.prefix === undefined) {
      // A prefix that is undefined by mistake must not stand for all keys.
      if ("prefix" in span && span.from === undefined && span.to === undefined) throw invalid("a span's prefix is undefined; {} is all keys");
      return new Bounds(toBytes(span.from ?? ""), toBytes(span.to ?? ""));
    }
    if (span.from !== undefined || span.to !== undefined) throw invalid("give a prefix, or from and to, not both");
    const from = toBytes(span.prefix);
    const last = from.findLastIndex((byte) => byte < 0xff);
    return new Bounds(from, from.subarray(0, last + 1).map((byte, i) => (i === last ? byte + 1 : byte)));
  }

  contains(key: Uint8Array): boolean {
    return Buffer.compare(key, this.from) >= 0 && (this.to.length === 0 || Buffer.compare(key, this.to) < 0);
  }

  /** Cuts the span into what a scan has covered once it has given key, and the rest. */
  cut(key: Uint8Array, reverse = false): { covered: Bounds; rest: Bounds } {
    const at = reverse ? key : Buffer.concat([key, Buffer.of(0)]);
    const [low, high] = [new Bounds(this.from, at), new Bounds(at, this.to)];
    return reverse ? { covered: high, rest: low } : { covered: low, rest: high };
  }

  json(): Json {
    return { from_base64: base64(this.from), to_base64: base64(this.to) };
  }
}

/** Refuses a field that would be ignored. Types do not reach JavaScript, nor an object built elsewhere. */
export function checkFields(what: string, object: object, ...known: string[]): void {
  // A promise, a list or a signal has no fields either, and would pass for an empty object.
  if (Object.prototype.toString.call(object) !== "[object Object]") {
    throw invalid(`${what} must be an object with the fields ${known.join(", ")}`);
  }
  const unknown = Object.entries(object).find(([name, value]) => value !== undefined && !known.includes(name));
  if (unknown) throw invalid(`${what} cannot have the field "${unknown[0]}", only ${known.join(", ")}`);
  const empty = known.find((name) => (object as Json)[name] === null);
  if (empty) throw invalid(`the field "${empty}" of ${what} is null; give it a value, or leave it out`);
}

/** Refuses options that would be ignored. The index and the list that `map` passes are none. */
export function checkNoMore(call: string, more: unknown[]): void {
  if (more.some((argument) => Object.prototype.toString.call(argument) === "[object Object]")) throw invalid(`${call} takes no options`);
}

/** Refuses a time that JSON would not carry as text. It makes null of NaN and of an invalid Date, and that means none. */
export function checkTimes(...times: unknown[]): void {
  for (const time of times) {
    if (time !== undefined && typeof (time instanceof Date ? time.toJSON() : time) !== "string") {
      throw invalid(`a time must be a string, such as a timestamp or "-5m", and not ${String(time)}`);
    }
  }
}

export function checkLimit(limit: number | undefined): void {
  if (limit !== undefined && !(Number.isInteger(limit) && limit > 0)) throw invalid("a limit must be a whole number from 1 up");
}
