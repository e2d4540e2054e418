import { type DescMethodUnary, fromBinary, type Message } from "@bufbuild/protobuf";
import { EmptySchema } from "@bufbuild/protobuf/wkt";
import type { Interceptor, Transport } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import type { Address } from "./address.js";
import type { Attempt } from "./attempt.js";
import type { Clock } from "./clock.js";
import type { Cluster } from "./cluster.js";
import { decode } from "./decode.js";
import { finalError } from "./errors.js";
import { ClusterService, type GetStatusResponse } from "./gen/homeward/v1/cluster_pb.js";
import type { Carrier } from "./items.js";
import type { Lane } from "./lanes.js";
import type { Pacer } from "./pacer.js";
import { maxResponseBytes, Session } from "./session.js";
import { Stream } from "./stream.js";
import { callUnary } from "./unary.js";

/** A connection that is not yet open needs up to four round trips for a status, and each may take 600 ms. */
const statusTimeoutMs = { open: 2000, opening: 5000 };

/** What all of a client's connections share. */
export interface Surroundings {
  cluster: Cluster;
  clock: Clock;
  pacer: Pacer;
}

/** It has neither if the node is there, but gave no status. */
interface Check {
  status?: GetStatusResponse;
  failure?: string;
}

/** One HTTP/2 connection to a node. It is dialled by the first call, and by the first after each `drop`. */
export class Connection {
  /** Whether the node was there at the last check. */
  isOpen = false;
  readonly transport: Transport;
  readonly session: Session;
  private readonly streams = new Map<Carrier, Stream>();
  private answers = 0;
  private checking?: Promise<Check>;

  constructor(
    private readonly surroundings: Surroundings,
    address: Address,
    private readonly lane: Lane,
  ) {
    const { token, ca } = surroundings.cluster;
    const authorize: Interceptor = (next) => (request) => {
      request.header.set("authorization", `Bearer ${token}`);
      return next(request);
    };
    this.session = new Session(address, ca);
    this.transport = createGrpcTransport({
      baseUrl: address.baseUrl,
      sessionManager: this.session,
      interceptors: [authorize],
      acceptCompression: [], // Or the node would spend its CPU on gzip.
      readMaxBytes: maxResponseBytes,
    });
  }

  send(attempt: Attempt): void {
    const { method, request } = attempt;
    if ("carrier" in request) {
      this.streamOf(request.carrier).send(request.bytes, attempt);
      return;
    }
    this.callAlone(method, request).then(
      (response) => attempt.answered(response),
      (error) => attempt.failed(error),
    );
  }

  /** Asks for the node's status, unless that is under way. */
  check(): Promise<Check> {
    this.checking ??= this.askStatus().finally(() => {
      this.checking = undefined;
    });
    return this.checking;
  }

  /** Fails the calls that are open. */
  drop(): void {
    for (const stream of this.streams.values()) stream.end(new Error("the connection was dropped"));
    this.session.abort();
  }

  private async askStatus(): Promise<Check> {
    const [answersBefore, late] = [this.answers, new AbortController()];
    const timeoutMs = this.isOpen ? statusTimeoutMs.open : statusTimeoutMs.opening;
    const cancel = this.surroundings.clock.after(timeoutMs, () => late.abort(new Error(`no status in ${timeoutMs} ms`)));
    try {
      const { message } = await this.transport.unary(ClusterService.method.getStatus, late.signal, undefined, undefined, {
        routesOnly: true,
      });
      this.isOpen = true;
      return { status: message };
    } catch (error) {
      this.isOpen = finalError(error) !== undefined || this.answers > answersBefore;
      if (this.isOpen) return {};
      this.drop(); // A machine that lost power never resets its connections. This also frees the calls that wait on it.
      return { failure: (error as Error).message || "it gave no status" };
    } finally {
      cancel();
    }
  }

  private streamOf(carrier: Carrier): Stream {
    let stream = this.streams.get(carrier);
    if (stream === undefined || stream.ended) {
      stream = new Stream(this.transport, this.surroundings.pacer, carrier, () => this.answers++);
      this.streams.set(carrier, stream);
    }
    return stream;
  }

  private async callAlone(method: DescMethodUnary, request: Message): Promise<Message> {
    const bytes = await callUnary(this.session, this.surroundings.cluster.token, method, request);
    this.answers++;
    if (this.lane === "calls") await this.surroundings.pacer.turn(); // Many pages may come in one turn, and would hold the event loop.
    return decode(method.output, fromBinary(EmptySchema, bytes));
  }
}
