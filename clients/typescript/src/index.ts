export type { Change, ChangesOptions } from "./changes.js";
export { Client } from "./client.js";
export type { Condition, Outcome, ReadOptions, Result, Txn, Write } from "./client.js";
export { Row } from "./data.js";
export type { Bytes, ScanOptions, Span, Timestamp } from "./data.js";
export { WaybillError } from "./error.js";
export type { Code } from "./error.js";
export type { Transaction } from "./transaction.js";
export type { CallOptions, ClientOptions } from "./transport.js";
