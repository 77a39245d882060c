import { checkFields, checkLimit, type Json, type ScanOptions } from "./data.js";
import { invalid } from "./error.js";

/** False sorts before true, those before numbers, and those before strings. */
export type Field = string | number | boolean;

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
  const isField = (value: unknown) => typeof value === "string" || typeof value === "boolean" || Number.isFinite(value);
  if (!Array.isArray(equals) || ![...equals, atLeast ?? 0, below ?? 0].every(isField)) {
    throw invalid("a lookup's equals is an array, and its values and bounds are strings, numbers or booleans");
  }
  return { index, equals: [...equals], at_least: atLeast, below, limit, reverse };
}
