import {
  type DescField,
  type DescMessage,
  type DescMethod,
  type DescMethodBiDiStreaming,
  type Message,
  ScalarType,
} from "@bufbuild/protobuf";
import { HomewardError } from "./errors.js";
import { AccountService, ReadAccountItemSchema, type ReadAccountRequest } from "./gen/homeward/v1/account_pb.js";
import { BetService, ItemSchema } from "./gen/homeward/v1/bet_pb.js";
import { MarketService, ReadItemSchema } from "./gen/homeward/v1/market_pb.js";
import { RecordKind } from "./gen/homeward/v1/record_pb.js";
import { writeOf } from "./kinds.js";
import type { Lane } from "./lanes.js";
import { Writer } from "./writer.js";

/** Far beyond any valid request. One that is too large could break a whole message, and other people's bets with it. */
const maxItemBytes = 1024;
/** A longer page goes as a call of its own. That costs little beside its records, and it then holds up no short read. */
const maxRecordsOfRead = 16;

/** A stream that takes batches of what would otherwise be single calls, at a tenth of their cost. */
export interface Carrier {
  method: DescMethodBiDiStreaming;
  item: DescMessage & { field: { tag: DescField } };
  lane: Lane;
}

/** A request as an item of a stream, but for its tag. */
export interface Item {
  carrier: Carrier;
  bytes: Uint8Array;
}

const bets: Carrier = { method: BetService.method.placeBets, item: ItemSchema, lane: "streams" };
/** To move funds needs a role of its own. */
const funds: Carrier = { method: MarketService.method.moveFunds, item: ItemSchema, lane: "streams" };
const carriersOfWrites = new Map([
  [RecordKind.BET, bets],
  [RecordKind.CANCEL, bets],
  [RecordKind.RELEASE, funds],
  [RecordKind.PAYOUT, funds],
  [RecordKind.REVERSAL, funds],
]);
const carriersOfReads = new Map<string, Carrier>([
  [MarketService.method.readMarket.name, { method: MarketService.method.readMarkets, item: ReadItemSchema, lane: "calls" }],
  [AccountService.method.readAccount.name, { method: AccountService.method.readAccounts, item: ReadAccountItemSchema, lane: "calls" }],
]);

/** It is taken while in use, since a getter may place a bet, and is lost with any message that it could not finish. */
let spareWriter: Writer | undefined;

/**
 * Returns nothing if the request must go as a call of its own. Otherwise it is encoded once, so that every attempt has the
 * same terms whatever the caller does with its own. One that cannot be encoded fails here, where it is known not to have been sent.
 */
export function itemOf(method: DescMethod, request: object): Item | undefined {
  const write = writeOf(method);
  const carrier = write === undefined ? carriersOfReads.get(method.name) : carriersOfWrites.get(write.kind);
  if (carrier === undefined || (write === undefined && !isShortAndPlain(request))) return undefined;
  const writer = spareWriter ?? new Writer();
  spareWriter = undefined;
  if (!writeFields(writer, method.input, carrier.item, request)) return undefined;
  if (write !== undefined) writer.integer(ItemSchema.field.kind.number, write.kind);
  if (write?.resolve) writer.integer(ItemSchema.field.resolve.number, 1);
  const bytes = writer.finish();
  if (bytes.length > maxItemBytes) return undefined;
  spareWriter = writer;
  return { carrier, bytes };
}

/** A statement in another order, or between two times, must first pass the check of the protocol that single calls get. */
function isShortAndPlain({ limit = 0, newestFirst, since, before }: Partial<ReadAccountRequest>): boolean {
  return limit <= maxRecordsOfRead && !newestFirst && since === undefined && before === undefined;
}

/**
 * An item has each field of its request under the same name. It returns false for a decoded message that has a field of a
 * later schema. That must reach the node, which may refuse it, and on a stream the refusal would be everyone's.
 */
function writeFields(writer: Writer, from: DescMessage, to: DescMessage, message: Partial<Message>): boolean {
  if (message.$unknown?.length) return false;
  for (const { localName } of from.fields) {
    const value: unknown = Reflect.get(message, localName);
    if (value === undefined || value === null) continue;
    const field = to.field[localName] as DescField;
    if (field.message === undefined) {
      writeScalar(writer, field, value);
      continue;
    }
    const opened = writer.open(field.number);
    if (!writeFields(writer, field.message, field.message, value)) return false;
    writer.close(opened);
  }
  return true;
}

function writeScalar(writer: Writer, { localName, number, scalar = ScalarType.INT32 }: DescField, value: unknown): void {
  if (scalar === ScalarType.STRING && typeof value === "string") {
    writer.text(number, value);
  } else if (scalar === ScalarType.BOOL && typeof value === "boolean") {
    writer.integer(number, value ? 1 : 0);
  } else {
    const whole = typeof value === "string" && /^-?\d+$/.test(value) ? BigInt(value) : value;
    if (!fits(scalar, whole)) throw new HomewardError("invalid", `${localName} is not a valid ${ScalarType[scalar].toLowerCase()}`);
    writer.integer(number, whole);
  }
}

function fits(type: ScalarType, value: unknown): value is number | bigint {
  if (typeof value !== "bigint" && !(typeof value === "number" && Number.isInteger(value))) return false;
  if (type === ScalarType.INT32) return value >= -(2 ** 31) && value < 2 ** 31;
  if (type === ScalarType.UINT32) return value >= 0 && value < 2 ** 32;
  if (type === ScalarType.INT64) return value >= -(2 ** 63) && value < 2 ** 63;
  return type === ScalarType.UINT64 && value >= 0 && value < 2 ** 64;
}
