import { Http2SessionManager } from "@connectrpc/connect-node";

/**
 * Resets a stream, or destroys a session, in a later turn of the event loop. The failure of a call is often handled while Node.js is
 * still reading the frames that caused it, such as a stopping node's GOAWAY. A reset there leaves it in a native loop that never ends.
 */
export function tearDown(step: () => void): void {
  setImmediate(step);
}

/** Connect's manager of one HTTP/2 session, made safe against a node that stops. */
export class Session extends Http2SessionManager {
  /** The manager stops listening to a session whose error is still to come, and an error with no listener ends the program. */
  override async request(...request: Parameters<Http2SessionManager["request"]>): ReturnType<Http2SessionManager["request"]> {
    const stream = await super.request(...request);
    if (stream.session?.listenerCount("error", leaveToCalls) === 0) stream.session.on("error", leaveToCalls);
    return stream;
  }

  override abort(reason?: Error): void {
    tearDown(() => super.abort(reason));
  }
}

/** Each call that was open fails with its session's error. */
function leaveToCalls(): void {}
