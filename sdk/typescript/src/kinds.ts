import type { DescMethod } from "@bufbuild/protobuf";
import { AccountService } from "./gen/homeward/v1/account_pb.js";
import { BetService } from "./gen/homeward/v1/bet_pb.js";
import { MarketService } from "./gen/homeward/v1/market_pb.js";
import { RecordKind } from "./gen/homeward/v1/record_pb.js";

/** What a method records. */
export interface Write {
  kind: RecordKind;
  resolve: boolean;
  /** Whether a missing request id is drawn. A program that moves money must repeat its id after a crash, and so must choose it. */
  drawsId?: boolean;
}

const writes = new Map<string, Write>([
  [BetService.method.placeBet.name, { kind: RecordKind.BET, resolve: false, drawsId: true }],
  [BetService.method.resolveBet.name, { kind: RecordKind.BET, resolve: true }],
  [BetService.method.cancelBet.name, { kind: RecordKind.CANCEL, resolve: false, drawsId: true }],
  [BetService.method.resolveCancel.name, { kind: RecordKind.CANCEL, resolve: true }],
  [BetService.method.releaseBet.name, { kind: RecordKind.RELEASE, resolve: false }],
  [BetService.method.resolveRelease.name, { kind: RecordKind.RELEASE, resolve: true }],
  [MarketService.method.payOut.name, { kind: RecordKind.PAYOUT, resolve: false }],
  [MarketService.method.resolvePayout.name, { kind: RecordKind.PAYOUT, resolve: true }],
  [MarketService.method.reversePayout.name, { kind: RecordKind.REVERSAL, resolve: false }],
  [MarketService.method.resolveReversal.name, { kind: RecordKind.REVERSAL, resolve: true }],
  [MarketService.method.setMarketStatus.name, { kind: RecordKind.CHANGE, resolve: false, drawsId: true }],
  [MarketService.method.amendMarket.name, { kind: RecordKind.CHANGE, resolve: false, drawsId: true }],
  [MarketService.method.resolveAmendment.name, { kind: RecordKind.CHANGE, resolve: true }],
  [AccountService.method.deposit.name, { kind: RecordKind.ENTRY, resolve: false }],
  [AccountService.method.withdraw.name, { kind: RecordKind.ENTRY, resolve: false }],
  [AccountService.method.setAccountStatus.name, { kind: RecordKind.ENTRY, resolve: false, drawsId: true }],
  [AccountService.method.setAccountLimit.name, { kind: RecordKind.ENTRY, resolve: false, drawsId: true }],
  [AccountService.method.resolveEntry.name, { kind: RecordKind.ENTRY, resolve: true }],
]);

/** Returns nothing for a method that does not end in one record or entry. */
export function writeOf(method: Pick<DescMethod, "name">): Write | undefined {
  return writes.get(method.name);
}

/** The schema marks reads and writes alike as safe to repeat, so only a method's name tells them apart. */
export function onlyReads(method: Pick<DescMethod, "name">): boolean {
  return /^(Check|Get|List|Read)/.test(method.name);
}

/** The method that resolves the keys of each kind but a bet's. */
export const resolvers = new Map([
  [RecordKind.CANCEL, BetService.method.resolveCancel],
  [RecordKind.RELEASE, BetService.method.resolveRelease],
  [RecordKind.PAYOUT, MarketService.method.resolvePayout],
  [RecordKind.REVERSAL, MarketService.method.resolveReversal],
  [RecordKind.CHANGE, MarketService.method.resolveAmendment],
]);
