import { isMessage, type Message } from "@bufbuild/protobuf";
import { HomewardError } from "./errors.js";
import { ReadAccountRequestSchema, SetAccountStatusRequestSchema } from "./gen/homeward/v1/account_pb.js";
import { GetBetRequestSchema } from "./gen/homeward/v1/bet_pb.js";
import type { GetStatusResponse } from "./gen/homeward/v1/cluster_pb.js";

/** The protocol that added the fields of `usesNewFields`. */
const fieldsSince = 14;

/** Whether a node of protocol 13 would ignore part of a request, and so answer another. Later nodes refuse a field that they do not know. */
export function usesNewFields(request: Message): boolean {
  if (isMessage(request, SetAccountStatusRequestSchema)) return request.until !== undefined;
  if (isMessage(request, ReadAccountRequestSchema)) return request.newestFirst || (request.since ?? request.before) !== undefined;
  return isMessage(request, GetBetRequestSchema) && request.withRemaining;
}

/** Whether no such node is left. The protocol never falls, so one pass is enough. */
export function hasNewFields({ protocol }: GetStatusResponse): boolean {
  return (protocol?.inForce ?? 0) >= fieldsSince;
}

export function tooOld({ protocol }: GetStatusResponse): HomewardError {
  const why = `the request needs protocol ${fieldsSince}, and ${protocol?.inForce ?? 0} is in force: upgrade every node first`;
  return new HomewardError("invalid", `nothing was sent: ${why}`);
}
