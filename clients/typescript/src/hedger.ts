import { clusterHeader } from "./cluster.js";
import type { Node, Nodes } from "./nodes.js";

/** A read is late after three times the median, but not before its node has had time to hedge it itself. */
const [soonestMs, factor] = [5, 3];
/** A hedge costs a token, and one that comes first earns more than that. So hedges stop where they do not help. */
const [mostTokens, refund, tokensPerMs] = [32, 1.5, 0.004];

/** A read that is late also goes to another node, and takes the first answer. */
export class Hedger {
  private medianMs = soonestMs / factor;
  private movedAt = 0;
  private tokens = mostTokens;
  private filledAt = performance.now();

  constructor(private readonly nodes: Nodes) {}

  /** Gives the first response to begin, and its node. The other's body is not read. Only the first copy's errors count. */
  async race(node: Node, first: Promise<Response>, send: (to: Node) => Promise<Response>): Promise<[Node, Response]> {
    const began = performance.now();
    let [over, timer]: [boolean, NodeJS.Timeout | undefined] = [false, undefined];
    const hedged = new Promise<[Node, Response]>((resolve) => {
      const take = (from: Node, response: Response) => {
        if (over || !response.headers.has(clusterHeader) || !(response.ok || response.status === 404)) return drop(response);
        this.tokens = Math.min(this.tokens + refund, mostTokens);
        this.nodes.prefer(from, node);
        first.then(drop, () => {});
        resolve([from, response]);
      };
      const hedge = (pauseMs: number) => {
        if (over) return;
        const other = this.nodes.other(node);
        // A node that has been left meanwhile is the slow one for sure.
        if (other && (other === this.nodes.current || this.spend())) send(other).then((response) => take(other, response), () => {});
        else watch(2 * pauseMs);
      };
      // A busy program runs its timers before it takes in the answers that have come.
      const watch = (pauseMs: number) => (timer = setTimeout(() => setImmediate(hedge, pauseMs), pauseMs));
      watch(Math.max(soonestMs, factor * this.medianMs));
    });
    try {
      return await Promise.race([first.then((response): [Node, Response] => [node, response]), hedged]);
    } finally {
      over = true;
      clearTimeout(timer);
      this.note(began);
    }
  }

  private spend(): boolean {
    const now = performance.now();
    [this.tokens, this.filledAt] = [Math.min(this.tokens + (now - this.filledAt) * tokensPerMs, mostTokens), now];
    if (this.tokens < 1) return false;
    this.tokens--;
    return true;
  }

  /** One answer counts in each round trip, and by a fixed step, so a freeze moves the median only once. */
  private note(began: number): void {
    if (began < this.movedAt) return;
    this.movedAt = performance.now();
    this.medianMs = Math.max(this.medianMs * (this.movedAt - began > this.medianMs ? 17 / 16 : 15 / 16), soonestMs / factor);
  }
}

function drop(response: Response): void {
  response.body?.cancel().catch(() => {});
}
