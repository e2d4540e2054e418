import { setTimeout as sleep } from "node:timers/promises";
import type { Address } from "./address.js";
import type { Attempt } from "./attempt.js";
import { Connection, type Surroundings } from "./connection.js";
import { RoundTrip } from "./distance.js";
import type { GetStatusResponse } from "./gen/homeward/v1/cluster_pb.js";
import type { Lane } from "./lanes.js";

const statusEveryMs = 500;
/** The connection of the streams asks for every status. The others ask only to stay open, and to find that they are broken. */
const statusesPerCheck = 10;
/** A node that returns is ready at once, but has yet to fetch its log, and a bet would wait there meanwhile. */
const statusesToSettle = 2;
/** How long new calls keep away from a node that is late while the other region is quick. */
const passedOverMs = 1000;
/** What each call counts for in the mean wait. */
const weightOfWait = 1 / 16;

/** How promising a node is for the next attempt, from best to worst. */
export enum Health {
  Ready,
  /** It answers late, and the other region has been seen to be quick. */
  Late,
  /** It has not said that it is ready and hears an owner. */
  Unready,
  /** It owes an answer, and has given none for its round trip and the time of a hedge. */
  Silent,
  /** It did not give its status. */
  Down,
}

/** The client's connections to one node, and what it knows of that node's health. */
export class Endpoint {
  /** Why it is down. */
  failure?: string;
  /** Whether a status has ever had its URL. */
  wasListed = false;
  readonly roundTrip = new RoundTrip();
  private readonly connections: Record<Lane, Connection>;
  private readonly closing = new AbortController();
  private goodStatusesNeeded = 1;
  private answeredAt = Number.NEGATIVE_INFINITY;
  /** The mean, of its last few answers. */
  private waitMs = 0;
  private lateUntil = 0;
  /** When the first request was sent since the node last answered any. */
  private owedSince?: number;

  constructor(
    private readonly surroundings: Surroundings,
    readonly address: Address,
    /** Unknown for an address that the cluster does not list, such as a proxy's or a tunnel's. */
    public site: string | undefined,
    private readonly silentAfterMs: number,
  ) {
    const open = (lane: Lane) => new Connection(surroundings, address, lane);
    this.connections = { streams: open("streams"), calls: open("calls"), stops: open("stops") };
  }

  get url(): string {
    return this.address.origin;
  }

  health(now = this.now()): Health {
    if (this.failure !== undefined) return Health.Down;
    const owedForMs = this.owedSince === undefined ? 0 : now - this.owedSince;
    if (owedForMs >= this.silentAfterMs + (this.roundTrip.ms ?? 0)) return Health.Silent;
    if (this.goodStatusesNeeded > 0) return Health.Unready;
    return now < this.lateUntil ? Health.Late : Health.Ready;
  }

  /**
   * Whether it is deciding other calls. Statuses do not count, since a node that is cut off still gives those. The answers
   * from a long line come in bunches, and a gap between two must not have the whole line hedged.
   */
  isAnsweringCalls(): boolean {
    return this.now() - this.answeredAt < Math.max(this.silentAfterMs / 2, this.waitMs / 4);
  }

  /** A call that waited here has been answered quickly by the other region. That may have been a straggler, so the mean decides. */
  noteBeaten(): void {
    if (this.waitMs > this.silentAfterMs + (this.roundTrip.ms ?? 0)) this.lateUntil = this.now() + passedOverMs;
  }

  /** The attempt must pass on its answer to `noteAnswer`. */
  send(lane: Lane, attempt: Attempt, now: number): void {
    this.owedSince ??= now;
    this.connections[lane].send(attempt);
  }

  noteAnswer(sentAt: number, now: number): void {
    this.owedSince = undefined;
    this.answeredAt = now;
    this.waitMs += weightOfWait * (now - sentAt - this.waitMs);
  }

  /** Asks for the node's status until `close`. */
  async watch(learn: (status: GetStatusResponse) => void): Promise<void> {
    const { signal } = this.closing;
    for (let count = 1; !signal.aborted; count++) {
      const status = await this.askStatus();
      if (signal.aborted) return;
      this.tendOtherConnections(count % statusesPerCheck === 0);
      if (status !== undefined) learn(status);
      await sleep(statusEveryMs, undefined, { signal }).catch(() => {}); // It fails only when closed.
    }
  }

  close(): void {
    this.closing.abort();
    for (const connection of Object.values(this.connections)) connection.drop();
  }

  private async askStatus(): Promise<GetStatusResponse | undefined> {
    const { streams } = this.connections;
    const [askedAt, needsNoHandshake] = [this.now(), streams.isOpen];
    this.owedSince ??= askedAt;
    const { status, failure } = await streams.check();
    this.failure = failure && `${this.url}: ${failure}`;
    // A node that is cut off stays ready for 2 s more, but soon hears no owner.
    const good = status?.ready && status.routes.some((route) => route.owner !== "");
    this.goodStatusesNeeded = good ? Math.max(this.goodStatusesNeeded - 1, 0) : statusesToSettle;
    if (status === undefined) return undefined;
    this.owedSince = undefined;
    if (needsNoHandshake) this.roundTrip.note(askedAt, this.now());
    return status;
  }

  /** They are opened while the node answers, so that no stop waits for a handshake. When it does not, each finds out for itself. */
  private tendOtherConnections(isDue: boolean): void {
    const answers = this.failure === undefined;
    for (const connection of [this.connections.calls, this.connections.stops]) {
      if (connection.isOpen !== answers || (answers && isDue)) void connection.check();
    }
  }

  private now(): number {
    return this.surroundings.clock.now();
  }
}
