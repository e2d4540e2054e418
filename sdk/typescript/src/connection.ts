import { create, type DescMessage, type DescMethodUnary, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";
import type { Interceptor, Transport } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { BetStream } from "./bets.js";
import type { Cluster } from "./cluster.js";
import { RecordKind } from "./gen/homeward/v1/record_pb.js";
import { writeOf } from "./kinds.js";
import { Session } from "./session.js";

/** Far above the largest page that a node sends. */
const maxResponseBytes = 64 << 20;

/** One HTTP/2 connection to a node. It is dialled by the first call, and by the first after each `drop`. */
export class Connection {
  readonly transport: Transport;
  private readonly session: Session;
  /** By whether they move funds, which needs a role of its own. */
  private readonly streams = new Map<boolean, BetStream>();

  constructor(cluster: Cluster, url: string) {
    const authorize: Interceptor = (next) => (request) => {
      request.header.set("authorization", `Bearer ${cluster.token}`);
      return next(request);
    };
    this.session = new Session(url, {}, { ca: cluster.ca || undefined });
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
    const write = writeOf(method);
    if (write === undefined || !BetStream.carries(write, request)) {
      return (await this.transport.unary(method, undefined, timeoutMs, undefined, request)).message;
    }
    const { record, durableIn } = await this.streamFor(write.kind).send(write, request, timeoutMs);
    return create(method.output as DescMessage, { record, durableIn }) as MessageShape<O>;
  }

  /** Fails the calls that are open. */
  drop(): void {
    for (const stream of this.streams.values()) stream.end(new Error("the connection was dropped"));
    this.session.abort();
  }

  private streamFor(kind: RecordKind): BetStream {
    const movesFunds = kind === RecordKind.RELEASE || kind === RecordKind.PAYOUT;
    let stream = this.streams.get(movesFunds);
    if (stream === undefined || stream.ended) {
      stream = new BetStream(this.transport, movesFunds);
      this.streams.set(movesFunds, stream);
    }
    return stream;
  }
}
