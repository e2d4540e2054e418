import { isMessage, type Message } from "@bufbuild/protobuf";
import { SetAccountStatusRequestSchema } from "./gen/homeward/v1/account_pb.js";
import { AccountStatus } from "./gen/homeward/v1/entry_pb.js";
import { HaltRequestSchema } from "./gen/homeward/v1/halt_pb.js";
import { SetMarketStatusesRequestSchema, SetMarketStatusRequestSchema } from "./gen/homeward/v1/market_pb.js";
import { MarketStatus } from "./gen/homeward/v1/record_pb.js";
import type { Item } from "./items.js";

/**
 * Which of a node's three connections a request takes. Whatever shares a connection waits for the bytes
 * ahead of it, and a bet on a stream must not wait for the pages of single calls, nor a stop for either.
 */
export type Lane = "streams" | "calls" | "stops";

export function laneOf(request: Message | Item): Lane {
  if ("carrier" in request) return request.carrier.lane;
  return isStop(request) ? "stops" : "calls";
}

/** A stop keeps bets out: it suspends or closes markets, halts them all, or restricts an account. Bets get in until it is decided. */
function isStop(request: Message): boolean {
  if (isMessage(request, SetMarketStatusRequestSchema)) return request.status !== MarketStatus.OPEN;
  if (isMessage(request, SetMarketStatusesRequestSchema)) return request.changes.some(isStop);
  if (isMessage(request, SetAccountStatusRequestSchema)) return request.status !== AccountStatus.OPEN;
  return isMessage(request, HaltRequestSchema);
}
