import { setTimeout as sleep } from "node:timers/promises";
import type { DescMessage, DescMethodUnary, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import type { Cluster } from "./cluster.js";
import { Connection } from "./connection.js";
import { finalError } from "./errors.js";
import { ClusterService, type GetStatusResponse } from "./gen/homeward/v1/cluster_pb.js";

const statusEveryMs = 500;
const statusTimeoutMs = 2000;
/** A node that returns is ready at once, but has yet to fetch its log, and a bet would wait there meanwhile. */
const statusesToSettle = 2;

/** How promising a node is for the next attempt, from best to worst. */
export enum Health {
  Ready,
  /** It has not said that it is ready and hears an owner. */
  Unready,
  /** It owes an answer, and has given none for the time of a hedge. */
  Silent,
  /** It did not give its status. */
  Down,
}

/** The client's connection to one node, and what it knows of that node's health. */
export class Endpoint {
  /** Why it is down. */
  failure?: string;
  private readonly connection: Connection;
  private readonly closing = new AbortController();
  private goodStatusesNeeded = 1;
  private answeredAt = Number.NEGATIVE_INFINITY;
  /** When the first request was sent since the node last answered any. */
  private owedSince?: number;

  constructor(
    cluster: Cluster,
    readonly url: string,
    /** Unknown for an address that the cluster does not list, such as a proxy's or a tunnel's. */
    public site: string | undefined,
    private readonly silentAfterMs: number,
  ) {
    this.connection = new Connection(cluster, url);
  }

  health(): Health {
    if (this.failure !== undefined) return Health.Down;
    if (this.owedSince !== undefined && performance.now() - this.owedSince >= this.silentAfterMs) return Health.Silent;
    return this.goodStatusesNeeded > 0 ? Health.Unready : Health.Ready;
  }

  /** Whether it is deciding other calls. Statuses do not count, since a node that is cut off still gives those. */
  isAnsweringCalls(): boolean {
    return performance.now() - this.answeredAt < this.silentAfterMs / 2;
  }

  async call<I extends DescMessage, O extends DescMessage>(
    method: DescMethodUnary<I, O>,
    request: MessageInitShape<I>,
    timeoutMs: number,
  ): Promise<MessageShape<O>> {
    const response = await this.send(method, request, timeoutMs);
    this.answeredAt = performance.now();
    return response;
  }

  /** Asks for the node's status until `close`. */
  async watch(learn: (status: GetStatusResponse) => void): Promise<void> {
    const { signal } = this.closing;
    while (!signal.aborted) {
      const status = await this.askStatus();
      if (status !== undefined && !signal.aborted) learn(status);
      await sleep(statusEveryMs, undefined, { signal }).catch(() => {}); // It fails only when closed.
    }
  }

  close(): void {
    this.closing.abort();
    this.connection.drop();
  }

  private async askStatus(): Promise<GetStatusResponse | undefined> {
    const askedAt = performance.now();
    try {
      const status = await this.send(ClusterService.method.getStatus, { routesOnly: true }, statusTimeoutMs);
      // A node that is cut off stays ready for 2 s more, but soon hears no owner.
      const good = status.ready && status.routes.some((route) => route.owner !== "");
      this.goodStatusesNeeded = good ? Math.max(this.goodStatusesNeeded - 1, 0) : statusesToSettle;
      this.failure = undefined;
      return status;
    } catch (error) {
      this.goodStatusesNeeded = statusesToSettle;
      const nodeIsThere = finalError(error) !== undefined || this.answeredAt > askedAt;
      if (nodeIsThere) {
        this.failure = undefined;
      } else {
        // A machine that lost power never resets its connections. To drop ours also frees the calls that wait on it.
        this.failure = `${this.url}: ${(error as Error).message}`;
        this.connection.drop();
      }
      return undefined;
    }
  }

  private async send<I extends DescMessage, O extends DescMessage>(
    method: DescMethodUnary<I, O>,
    request: MessageInitShape<I>,
    timeoutMs: number,
  ): Promise<MessageShape<O>> {
    this.owedSince ??= performance.now();
    const response = await this.connection.call(method, request, timeoutMs);
    this.owedSince = undefined;
    return response;
  }
}
