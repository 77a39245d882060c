import { WaybillError } from "./error.js";

/** Lets so many go at a time, in the order in which they came. */
export class Turns {
  private readonly waiting = new Set<() => void>();

  constructor(private free: number) {}

  /** Waits for a turn, and gives the function that ends it, which may be called more than once. */
  async take(patienceMs: number, signal?: AbortSignal): Promise<() => void> {
    if (this.free > 0) this.free--;
    else await this.wait(patienceMs, signal);
    let ended = false;
    return () => {
      if (ended) return;
      ended = true;
      const [next] = this.waiting;
      if (next) next();
      else this.free++;
    };
  }

  private wait(patienceMs: number, signal?: AbortSignal): Promise<void> {
    return new Promise((resolve, reject) => {
      const leaving = (settle: () => void) => () => {
        this.waiting.delete(go);
        clearTimeout(timer);
        signal?.removeEventListener("abort", giveUp);
        settle();
      };
      const go = leaving(resolve);
      const giveUp = leaving(() => reject(new WaybillError({ code: "unavailable", message: "the call ended while it waited for a connection" })));
      const timer = setTimeout(giveUp, patienceMs);
      this.waiting.add(go);
      signal?.addEventListener("abort", giveUp);
    });
  }
}
