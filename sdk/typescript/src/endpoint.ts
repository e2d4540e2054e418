import { setTimeout as sleep } from "node:timers/promises";
import type { DescMessage, DescMethodUnary, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import type { Address } from "./address.js";
import { Connection, type Surroundings } from "./connection.js";
import { RoundTrip } from "./distance.js";
import type { GetStatusResponse } from "./gen/homeward/v1/cluster_pb.js";
import type { Lane } from "./lanes.js";

const statusEveryMs = 500;
/** The connection of the streams asks for every status. The others ask only to stay open, and to find that they are broken. */
const statusesPerCheck = 10;
/** A node that returns is ready at once, but has yet to fetch its log, and a bet would wait there meanwhile. */
const statusesToSettle = 2;

/** How promising a node is for the next attempt, from best to worst. */
export enum Health {
  Ready,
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

  health(): Health {
    if (this.failure !== undefined) return Health.Down;
    const owedForMs = this.owedSince === undefined ? 0 : this.now() - this.owedSince;
    if (owedForMs >= this.silentAfterMs + (this.roundTrip.ms ?? 0)) return Health.Silent;
    return this.goodStatusesNeeded > 0 ? Health.Unready : Health.Ready;
  }

  /** Whether it is deciding other calls. Statuses do not count, since a node that is cut off still gives those. */
  isAnsweringCalls(): boolean {
    return this.now() - this.answeredAt < this.silentAfterMs / 2;
  }

  async call<I extends DescMessage, O extends DescMessage>(
    lane: Lane,
    method: DescMethodUnary<I, O>,
    request: MessageInitShape<I>,
    timeoutMs: number,
  ): Promise<MessageShape<O>> {
    this.owedSince ??= this.now();
    const response = await this.connections[lane].call(method, request, timeoutMs);
    this.owedSince = undefined;
    this.answeredAt = this.now();
    return response;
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
