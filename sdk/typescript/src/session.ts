import type { Http2Session } from "node:http2";
import { Http2SessionManager } from "@connectrpc/connect-node";
import type { Address } from "./address.js";

/** What a node may send in one round trip. At 600 ms, that is some 200,000 records a second. Node.js would allow 64 KiB, and never more. */
const windowBytes = 16 << 20;
/** Far above the largest page that a node sends. */
export const maxResponseBytes = 64 << 20;
/** Beyond this, Node.js refuses new calls. It counts what waits to be sent, and at times what has just arrived. */
const sessionMegabytes = 256;

/**
 * Resets a stream, or destroys a session, in a later turn of the event loop. The failure of a call is often handled while Node.js is
 * still reading the frames that caused it, such as a stopping node's GOAWAY. A reset there leaves it in a native loop that never ends.
 */
export function tearDown(step: () => void): void {
  setImmediate(step);
}

/** Connect's manager of one HTTP/2 session, made safe against a node that stops. */
export class Session extends Http2SessionManager {
  private latest?: Http2Session;

  constructor({ baseUrl, host, servername }: Address, ca: string | undefined) {
    const limits = { settings: { initialWindowSize: windowBytes }, maxSessionMemory: sessionMegabytes };
    super(baseUrl, {}, { host, servername, ca: ca || undefined, ...limits });
  }

  /** The manager stops listening to a session whose error is still to come, and an error with no listener ends the program. */
  override async request(...request: Parameters<Http2SessionManager["request"]>): ReturnType<Http2SessionManager["request"]> {
    const stream = await super.request(...request);
    const isNew = stream.session?.listenerCount("error", leaveToCalls) === 0;
    if (isNew) stream.session.on("error", leaveToCalls);
    if (isNew && !stream.session.destroyed) stream.session.setLocalWindowSize(windowBytes);
    this.latest = stream.session;
    return stream;
  }

  /** Of the connection that the last request took, while that is open. */
  get bytesRead(): number {
    return this.latest === undefined || this.latest.destroyed ? 0 : this.latest.socket.bytesRead;
  }

  override abort(reason?: Error): void {
    tearDown(() => super.abort(reason));
  }
}

/** Each call that was open fails with its session's error. */
function leaveToCalls(): void {}
