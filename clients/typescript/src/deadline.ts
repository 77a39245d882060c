import { setTimeout as sleep } from "node:timers/promises";
import { hasCode, passes, WaybillError } from "./error.js";

/** `setTimeout` takes anything longer for 1 ms. */
export const longestTimerMs = 2 ** 31 - 1;
/** A try with less time than this would only hide why the earlier ones failed. */
const shortestTryMs = 50;
/** A follower that has waited out a long outage must still leave a node that is silent. */
const mostGraceMs = 30_000;

/** Tells a call whether to go on trying. */
export class Deadline {
  private readonly began = performance.now();
  private failures = 0;

  constructor(
    private readonly timeoutMs: number,
    readonly signal?: AbortSignal,
  ) {}

  get leftMs(): number {
    return this.signal?.aborted ? 0 : Math.max(this.began + this.timeoutMs - performance.now(), 0);
  }

  /** How much longer than the first a try's node may be silent. A program that is behind would otherwise time out on every copy, and never catch up. */
  get graceMs(): number {
    return this.failures > 0 ? Math.min(performance.now() - this.began, mostGraceMs) : 0;
  }

  /** Throws if nothing more may be sent. */
  check(): void {
    if (this.leftMs === 0) throw new WaybillError({ code: "unavailable", message: "the call's time is up" });
  }

  /** Waits longer after each failure, and gives false if the time is up. */
  async backOff(): Promise<boolean> {
    const pauseMs = Math.random() * Math.min(2 ** ++this.failures, 250);
    const last = this.leftMs < pauseMs + Math.min(shortestTryMs, this.timeoutMs / 10);
    await sleep(last ? this.leftMs : pauseMs);
    return !last && this.leftMs > 0;
  }

  /** Returns when it is time for another try, or throws what the call ends with. */
  async retryAfter(error: unknown): Promise<void> {
    if (!passes(error) || !(await this.backOff())) throw this.blame(error);
  }

  /** Gives the caller's own reason for a call that it has aborted. A signal that is a time limit, or a doubt, has that as its cause. */
  blame(error: unknown): unknown {
    if (!this.signal?.aborted || !(passes(error) || hasCode(error, "conflict"))) return error;
    const cause: unknown = this.signal.reason;
    const timedOut = cause instanceof Error && cause.name === "TimeoutError";
    return timedOut || hasCode(error, "outcome_unknown") ? Object.assign(error as WaybillError, { cause: (error as Error).cause ?? cause }) : cause;
  }
}
