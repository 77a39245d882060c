import { checkFields, checkLimit, type Json, type ScanOptions } from "./data.js";
import { invalid } from "./error.js";

/** False sorts before true, those before numbers, and those before strings. A number from 2^53 on must be a bigint. */
export type Field = string | number | bigint | boolean;

/** The rows whose first fields in an index equal some values, and whose next field lies between two. */
export interface Where {
  index: string;
  equals?: Field[];
  atLeast?: Field;
  below?: Field;
}

/** Returns the request for a lookup's first page. */
export function lookupJson(where: Where, { limit, reverse }: ScanOptions): Json {
  checkFields("a lookup", where, "index", "equals", "atLeast", "below");
  checkLimit(limit);
  const { index, equals = [], atLeast, below } = where;
  const isField = (value: unknown) => ["string", "boolean", "bigint"].includes(typeof value) || Number.isFinite(value);
  if (!Array.isArray(equals) || ![...equals, atLeast ?? 0, below ?? 0].every(isField)) {
    throw invalid("a lookup's equals is an array, and its values and bounds are strings, numbers or booleans");
  }
  if ([...equals, atLeast, below].some((value) => typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER)) {
    throw invalid("a number from 2^53 on stands for several whole numbers, so look it up as a bigint");
  }
  return { index, equals: [...equals], at_least: atLeast, below, limit, reverse };
}

/** JSON.stringify for a request that is a lookup or has one, and so may have bigints. */
export function lookupText(request: Json): string {
  const text = (value: unknown): string =>
    typeof value === "bigint" ? String(value) : Array.isArray(value) ? `[${value.map(text).join(",")}]` : JSON.stringify(value);
  const members = Object.entries(request).filter(([, value]) => value !== undefined);
  return `{${members.map(([name, value]) => `"${name}":${name === "lookup" ? lookupText(value as Json) : text(value)}`).join(",")}}`;
}
