import { create, type DescMessage, type DescMethodUnary, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";
import type { Interceptor, Transport } from "@connectrpc/connect";
import { createGrpcTransport, Http2SessionManager } from "@connectrpc/connect-node";
import { BetStream } from "./bets.js";
import type { Cluster } from "./cluster.js";

/** Far above the largest page that a node sends. */
const maxResponseBytes = 64 << 20;

/** One HTTP/2 connection to a node. It is dialled by the first call, and by the first after each `drop`. */
export class Connection {
  readonly transport: Transport;
  private readonly session: Http2SessionManager;
  private bets?: BetStream;

  constructor(cluster: Cluster, url: string) {
    const authorize: Interceptor = (next) => (request) => {
      request.header.set("authorization", `Bearer ${cluster.token}`);
      return next(request);
    };
    this.session = new Http2SessionManager(url, {}, { ca: cluster.ca || undefined });
    this.transport = createGrpcTransport({
      baseUrl: url,
      sessionManager: this.session,
      interceptors: [authorize],
      acceptCompression: [], // Or the node would spend its CPU on gzip.
      readMaxBytes: maxResponseBytes,
    });
  }

  async call<I extends DescMessage, O extends DescMessage>(
    method: DescMethodUnary<I, O>,
    request: MessageInitShape<I>,
    timeoutMs: number,
  ): Promise<MessageShape<O>> {
    if (!BetStream.carries(request)) return (await this.transport.unary(method, undefined, timeoutMs, undefined, request)).message;
    if (this.bets === undefined || this.bets.ended) this.bets = new BetStream(this.transport);
    const { record, durableIn } = await this.bets.send(request, timeoutMs);
    return create(method.output as DescMessage, { record, durableIn }) as MessageShape<O>;
  }

  /** Fails the calls that are open. */
  drop(): void {
    this.bets?.end(new Error("the connection was dropped"));
    this.session.abort();
  }
}
