import type { Timestamp } from "./data.js";

const codes = [
  "aborted", "already_exists", "condition_failed", "conflict", "damaged", "disk_full", "id_reused",
  "internal", "invalid", "not_covered", "not_found", "outcome_unknown", "overloaded",
  "permission_denied", "read_only", "refused", "span_busy", "too_old", "unavailable",
] as const;

/** Why a call failed. A write that fails with any code but `outcome_unknown` or `too_old` applied nothing. */
export type Code = (typeof codes)[number];

export function isCode(code: unknown): code is Code {
  return codes.includes(code as Code);
}

export interface ErrorFields {
  code: Code;
  message: string;
  id?: string;
  windows?: { start: Timestamp; end: Timestamp }[];
}

export class WaybillError extends Error {
  override readonly name = "WaybillError";
  readonly code: Code;
  /** With `outcome_unknown`, the ID to ask `txnStatus` about. */
  readonly id?: string;
  /** With `not_covered`, the times that are covered. */
  readonly windows?: ErrorFields["windows"];

  constructor(fields: ErrorFields) {
    super(fields.message);
    this.code = fields.code;
    this.id = fields.id;
    this.windows = fields.windows;
  }
}

export function hasCode(error: unknown, ...codes: Code[]): boolean {
  return error instanceof WaybillError && codes.includes(error.code);
}

export function invalid(message: string): WaybillError {
  return new WaybillError({ code: "invalid", message });
}

/** The node may or may not have acted on the request. */
export class NoAnswer extends WaybillError {
  constructor(message: string) {
    super({ code: "unavailable", message });
  }
}

/** Reports whether another try, perhaps at another node, may do better. */
export function passes(error: unknown): boolean {
  return hasCode(error, "unavailable", "overloaded", "outcome_unknown");
}

/** No node that answers can check a stamp, so a snapshot cannot go on. That says nothing of earlier copies of the request. */
export class Unchecked extends WaybillError {
  constructor() {
    super({ code: "conflict", message: "only nodes that are yet to be upgraded answer, and they cannot go on with this snapshot" });
  }
}
