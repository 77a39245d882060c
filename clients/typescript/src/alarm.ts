import { longestTimerMs } from "./deadline.js";

/** A reason to stop a step before its time, if that is found to hold. */
export interface Doubt {
  afterMs: number;
  holds(): Promise<boolean>;
  why: Error;
}

/** Stops a request when one of its steps takes too long. */
export class Alarm {
  private timer?: NodeJS.Timeout;
  private timerMs = 0;
  private limit?: { ms: number; why: Error };

  constructor(
    private readonly stop: AbortController,
    private readonly doubt: Doubt,
  ) {}

  /** Gives the next step, or the one under way, so much time from now. */
  set(ms: number, why: Error): this {
    this.limit = { ms, why };
    this.ringAfter(Math.min(ms, this.doubt.afterMs));
    return this;
  }

  private ringAfter(ms: number): void {
    if (this.timer && ms === this.timerMs) {
      this.timer.refresh();
    } else if (!this.stop.signal.aborted) {
      clearTimeout(this.timer);
      [this.timerMs, this.timer] = [ms, setTimeout(() => void this.ring(), Math.min(ms, longestTimerMs))];
    }
  }

  private async ring(): Promise<void> {
    const { ms, why } = this.limit!;
    if (ms <= this.timerMs) return this.stop.abort(why);
    const rest = (this.limit = { ms: ms - this.timerMs, why });
    this.ringAfter(rest.ms);
    if ((await this.doubt.holds()) && this.timer && this.limit === rest) this.stop.abort(this.doubt.why);
  }

  /** Waits for a step. It does not count on fetch, whose bodies can miss an abort, to end the step. */
  unlessStopped<T>(step: Promise<T>): Promise<T> {
    const { signal } = this.stop;
    let fail!: () => void;
    return new Promise<T>((resolve, reject) => {
      step.then(resolve, reject);
      fail = () => reject(signal.reason);
      if (signal.aborted) fail();
      signal.addEventListener("abort", fail);
    }).finally(() => {
      clearTimeout(this.timer);
      this.timer = undefined;
      signal.removeEventListener("abort", fail);
    });
  }
}
