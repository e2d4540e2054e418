import type { Interceptor, Transport } from "@connectrpc/connect";
import { createGrpcTransport, Http2SessionManager } from "@connectrpc/connect-node";
import type { Cluster } from "./cluster.js";

/** Far above the largest page that a node sends. */
const maxResponseBytes = 64 << 20;

/** One HTTP/2 connection to a node. It is dialled by the first call, and by the first after each `drop`. */
export class Connection {
  readonly transport: Transport;
  private readonly session: Http2SessionManager;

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

  /** Fails the calls that are open. */
  drop(): void {
    this.session.abort();
  }
}
