/** A node that has a request speaks every 400 ms, so after this long it has missed two beats. */
const quietMs = 900;
/** While another node answers, a silent one keeps a request for only this share of the node timeout. */
const shareIfAlone = 0.2;
const probeMs = 1000;
/** A node that answers, but is not ready, is passed over for this long. It may yet be the only one that can serve. */
const grudgeMs = 10_000;

/** One listed node, and what is known of it. */
export class Node {
  /** It last answered for another cluster. */
  stray = false;
  /** It last answered as a node before protocol 7, which refuses stamps. */
  old = false;
  /** Since when it is passed over. */
  lostAt?: number;
  /** Since when it has owed a sign of life. */
  askedAt?: number;
  heardAt = -Infinity;
  /** The probe that is under way. */
  probe: Promise<boolean> | undefined;

  constructor(readonly url: URL) {}
}

/** Judges the nodes by their beats and answers. All calls go to one for as long as that serves. */
export class Nodes {
  readonly all: Node[];
  current: Node;

  constructor(
    urls: URL[],
    private readonly send: typeof fetch,
  ) {
    this.all = urls.map((url) => new Node(url));
    this.current = this.all[0]!;
  }

  /** Returns the node for a request that is sent now. */
  pick(): Node {
    this.current.askedAt ??= performance.now();
    return this.current;
  }

  /** Returns the node for a hedge. */
  other(slow: Node): Node | undefined {
    const after = this.all.indexOf(slow) + 1;
    const inTurn = [this.current, ...this.all.slice(after), ...this.all.slice(0, after)];
    return inTurn.find((next) => next !== slow && next.lostAt === undefined && !next.stray && !next.old);
  }

  /** One node has answered a read before another, which was asked first. */
  prefer(quick: Node, slow: Node): void {
    slow.askedAt = undefined;
    if (this.current === slow) this.current = quick;
  }

  heard(node: Node, checksStamps: boolean): void {
    node.askedAt = node.lostAt = undefined;
    [node.heardAt, node.old] = [performance.now(), !checksStamps];
  }

  get onlyOldOnesAnswer(): boolean {
    return this.all.every((node) => node.old || node.lostAt !== undefined);
  }

  /**
   * A request has ended for its caller's reasons, after waiting so long for its first line, which is endless if that
   * took all its time. A silent node is lost, however short the calls were. One that speaks may still be unable to serve.
   */
  givenUp(node: Node, waitedMs: number): void {
    if (node.askedAt !== undefined && performance.now() - node.askedAt > quietMs) this.lost(node);
    else if (waitedMs > quietMs) this.leave(node);
  }

  lost(node: Node): void {
    [node.askedAt, node.lostAt] = [undefined, performance.now()];
    this.leave(node);
  }

  /** Calls that fail together move on by one node, not by one each. */
  leave(node: Node): void {
    if (node !== this.current) return;
    const after = this.all.indexOf(node) + 1;
    const inTurn = [...this.all.slice(after), ...this.all.slice(0, after)];
    this.current = inTurn.find((next) => next.lostAt === undefined) ?? inTurn[0]!;
    for (const passed of inTurn.slice(0, inTurn.indexOf(this.current))) void this.probe(passed);
  }

  /** Finds out whether a node answers no request while another does. */
  async silentAlone(node: Node): Promise<boolean> {
    const other = this.other(node);
    const quiet = () => performance.now() - node.heardAt > quietMs;
    return other !== undefined && quiet() && (await this.probe(other)) && quiet();
  }

  /** Finds out whether a node is ready, or is back, at no call's expense. */
  private probe(node: Node): Promise<boolean> {
    return (node.probe ??= this.askIfReady(node).finally(() => (node.probe = undefined)));
  }

  private async askIfReady(node: Node): Promise<boolean> {
    try {
      const response = await this.send(new URL("/ready", node.url), { redirect: "manual", signal: AbortSignal.timeout(probeMs) });
      const forgiven = response.ok || performance.now() - (node.lostAt ?? 0) > grudgeMs;
      if (forgiven) node.lostAt = undefined;
      await response.text();
      return response.ok;
    } catch {
      return false;
    }
  }
}

/** How long a node may be silent while another answers. */
export function patienceIfAlone(nodeTimeoutMs: number): number {
  return Math.max(nodeTimeoutMs * shareIfAlone, quietMs);
}
