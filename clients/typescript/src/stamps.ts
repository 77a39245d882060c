import type { Timestamp } from "./data.js";

const kept = 4096;

/** The stamps that go with the times that `now` has given. A time is a plain string, so its stamp is looked up. */
export class Stamps {
  /** In the order in which they were last given or used. */
  private readonly byTime = new Map<Timestamp, string>();

  keep(time: Timestamp, stamp: string | undefined): void {
    if (!stamp) return;
    this.byTime.delete(time);
    this.byTime.set(time, stamp);
    if (this.byTime.size > kept) this.byTime.delete(this.byTime.keys().next().value!);
  }

  of(time: string | undefined): string | undefined {
    const stamp = time && this.byTime.get(time);
    if (stamp) this.keep(time, stamp);
    return stamp || undefined;
  }
}
