import { Code, ConnectError } from "@connectrpc/connect";
import type { RecordKind } from "./gen/homeward/v1/record_pb.js";

/** Names one decision for ever. A change to a market has no account, and a key of `RecordKind.ENTRY` no market. */
export interface Key {
  market: string;
  account: string;
  requestId: string;
  /** Each kind has its own keys. A bet's key may leave it out. */
  kind?: RecordKind;
}

export type Failure =
  /** The key, or a market's id, exists with other terms. */
  | "conflict"
  /** The request is malformed. */
  | "invalid"
  /** The cluster does not accept the token for this call. */
  | "denied"
  /** There is no such record, market or account yet. A bet may still be on its way: only a resolve settles that. */
  | "not-found"
  /** The feed cannot go on from this cursor. */
  | "cursor-refused"
  /** A read got no answer in time. */
  | "unanswered"
  /** The call was stopped by its signal: a read, or a write that had not been sent. */
  | "canceled"
  /** The client has `maxInFlight` calls open. */
  | "busy"
  | "closed";

/** The call recorded nothing. */
export class HomewardError extends Error {
  override readonly name = "HomewardError";

  constructor(
    readonly failure: Failure,
    message: string,
  ) {
    super(`${failure}: ${message}`);
  }
}

/**
 * A write has no final answer, and may have committed. Send the same request again, or resolve its key.
 *
 * It is no {@link HomewardError}, so code that takes those to mean "nothing happened" cannot catch it by mistake.
 */
export class InDoubtError extends Error {
  override readonly name = "InDoubtError";

  constructor(
    /** Its parts are empty where the request has none, as in a creation of markets. */
    readonly key: Key,
    why: string,
  ) {
    const what = key.requestId === "" ? "the request" : `${key.market}/${key.account}/${key.requestId}`;
    super(`${what} is in doubt: it may have committed, so resolve it or send it again with the same request id (${why})`);
  }
}

const finalCodes = new Map<Code, Failure>([
  [Code.AlreadyExists, "conflict"],
  [Code.InvalidArgument, "invalid"],
  [Code.FailedPrecondition, "invalid"], // A read of a market lacked allKinds.
  [Code.Unauthenticated, "denied"],
  [Code.PermissionDenied, "denied"],
  [Code.NotFound, "not-found"],
]);

export const statusHeader = "grpc-status";

/**
 * Returns nothing if the attempt is undecided, which is whatever is not known to be final. Only a code that
 * a node sent can be: Connect makes some itself, such as InvalidArgument for an answer that was cut short.
 */
export function finalError(error: unknown): HomewardError | undefined {
  const { code, rawMessage, metadata } = ConnectError.from(error);
  const failure = metadata.get(statusHeader) === String(code) ? finalCodes.get(code) : undefined;
  return failure && new HomewardError(failure, rawMessage);
}

export const pushbackHeader = "grpc-retry-pushback-ms";

/** Bounds how long one node's pushback can keep a request from both regions. */
const maxPushbackMs = 5000;

/** How long the node asked us to stay away. */
export function pushbackMs(error: unknown): number {
  const asked = Number(ConnectError.from(error).metadata.get(pushbackHeader));
  return asked > 0 ? Math.min(asked, maxPushbackMs) : 0;
}
