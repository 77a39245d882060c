import type { Timestamp } from "./data.js";

export const recentTimes = 1024;

/** The stamps that go with the times that `now` has given. A time is a plain string, so its stamp is looked up. */
export class Stamps {
  private readonly recent = new Map<bigint, string>();
  /** For each stamp, a period that holds all its times that are no longer recent. */
  private readonly earlier = new Map<string, [first: bigint, last: bigint]>();

  keep(time: Timestamp, stamp: string | undefined): void {
    if (stamp) this.recent.set(BigInt(time), stamp);
    if (this.recent.size <= recentTimes) return;
    const [oldest, its] = this.recent.entries().next().value!;
    const [first, last] = this.earlier.get(its) ?? [oldest, oldest];
    this.earlier.set(its, [oldest < first ? oldest : first, oldest > last ? oldest : last]);
    this.recent.delete(oldest);
  }

  of(time = ""): string | undefined {
    if (!/^\d+$/.test(time)) return undefined;
    const at = BigInt(time);
    return this.recent.get(at) ?? [...this.earlier].find(([, [first, last]]) => first <= at && at <= last)?.[0];
  }
}
