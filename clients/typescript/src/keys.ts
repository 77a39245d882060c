import { type Bytes, Row, type Span, toBytes } from "./data.js";
import { invalid } from "./error.js";

/** A text, or a whole number from 0 and below 2^64. */
export type KeyPart = string | number | bigint;

/** Joins parts with slashes, as all clients do. Keys that share their first parts lie together, and numbers sort by their value. */
export function keyOf(first: string, ...more: KeyPart[]): string {
  return [first, ...more].map(escaped).join("/");
}

/** Returns the keys that have these parts and more. */
export function keysUnder(first: string, ...more: KeyPart[]): Span {
  return { prefix: `${keyOf(first, ...more)}/` };
}

/** Returns a key's parts as texts. A number keeps its leading zeros. */
export function partsOf(key: Bytes): string[] {
  const row = new Row(toBytes(key), new Uint8Array());
  try {
    return row.key.split("/").map(decodeURIComponent);
  } catch {
    throw invalid("the key is not made of parts");
  }
}

function escaped(part: KeyPart): string {
  if (typeof part === "string") {
    return Buffer.from(toBytes(part)).toString("latin1").replace(/[^\w.~$&+=:@-]/g, (c) => `%${c.charCodeAt(0).toString(16).toUpperCase().padStart(2, "0")}`);
  }
  if (!(typeof part === "bigint" || Number.isSafeInteger(part)) || part < 0 || part >= 2n ** 64n) {
    throw invalid(`a key's part is a string, or a whole number from 0 and below 2^64 that is a bigint from 2^53 on, and not ${String(part)}`);
  }
  return String(part).padStart(20, "0");
}
