// Answers are first taken for an Empty, which keeps their bytes, and are decoded here when their turn comes.
// The library takes four times as long over a bet's record, which is most of what a client ever decodes. So this
// file reads the fields that those have, and leaves any message that has another to the library.
import { type DescMessage, fromBinary, type Message, type MessageShape, toBinary } from "@bufbuild/protobuf";
import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import { type Empty, EmptySchema, type Timestamp, TimestampSchema } from "@bufbuild/protobuf/wkt";
import { type Answer, AnswerSchema, PlaceBetsResponseSchema } from "./gen/homeward/v1/bet_pb.js";
import { ReadFeedResponseSchema } from "./gen/homeward/v1/feed_pb.js";
import { ReadMarketResponseSchema } from "./gen/homeward/v1/market_pb.js";
import { type Bet, BetSchema, type Record, RecordSchema } from "./gen/homeward/v1/record_pb.js";

/** The one long list of each of these messages, and how its items are read. */
const lists = new Map<DescMessage, { field: { number: number; localName: string }; read: (from: Reader) => Message }>([
  [PlaceBetsResponseSchema, { field: PlaceBetsResponseSchema.field.answers, read: (from) => from.answer() }],
  [ReadFeedResponseSchema, { field: ReadFeedResponseSchema.field.records, read: (from) => from.record() }],
  [ReadMarketResponseSchema, { field: ReadMarketResponseSchema.field.records, read: (from) => from.record() }],
]);

/** Returns what `fromBinary` would for the bytes from which `raw` was made. */
export function decode<Desc extends DescMessage>(schema: Desc, raw: Empty): MessageShape<Desc> {
  const list = lists.get(schema);
  const [items, $unknown]: [Message[], Empty["$unknown"]] = [[], []];
  let reader: Reader | undefined;
  for (const field of raw.$unknown ?? []) {
    if (field.no !== list?.field.number || field.wireType !== WireType.LengthDelimited) {
      $unknown.push(field);
      continue;
    }
    if (reader?.bytesOfAll.buffer !== field.data.buffer) reader = new Reader(Buffer.from(field.data.buffer));
    reader.pos = field.data.byteOffset;
    items.push(list.read(reader));
  }
  const message = fromBinary(schema, toBinary(EmptySchema, { ...raw, $unknown }));
  return list === undefined ? message : Object.assign(message, { [list.field.localName]: items });
}

const varint = (field: number) => (field << 3) | WireType.Varint;
const delimited = (field: number) => (field << 3) | WireType.LengthDelimited;

/** V8 makes a literal far faster than the library's `create` adds its fields. The compiler sees to it that none is missing. */
function blankRecord(): Record {
  return {
    $typeName: "homeward.v1.Record",
    market: "",
    position: 0n,
    epoch: 0n,
    account: "",
    requestId: "",
    outcome: 0,
    reason: 0,
    liability: 0n,
    status: 0,
    version: 0n,
    marketVersion: 0n,
    blanket: false,
    askedBy: "",
    kind: 0,
    ref: "",
    betRequestId: "",
    cause: 0,
    amount: 0n,
    remaining: 0n,
    wholeMarket: false,
    rebuilt: false,
    beginsStop: false,
    endsStop: 0n,
    payoutRequestId: "",
  };
}

/** Each of its own methods reads a length, and then that many bytes. */
class Reader extends BinaryReader {
  constructor(readonly bytesOfAll: Buffer) {
    super(bytesOfAll);
  }

  answer(): Answer {
    const start = this.pos;
    const end = this.end();
    const answer: Answer = { $typeName: "homeward.v1.Answer", durableIn: [], tag: 0n };
    while (this.pos < end) {
      const tag = this.uint32();
      if (tag === delimited(1) && answer.record === undefined) answer.record = this.record();
      else if (tag === delimited(2)) answer.durableIn.push(this.text());
      else if (tag === varint(3)) answer.tag = this.uint64() as bigint;
      else return this.byLibrary(AnswerSchema, start);
    }
    return this.pos === end ? answer : this.byLibrary(AnswerSchema, start);
  }

  record(): Record {
    const start = this.pos;
    const end = this.end();
    const record = blankRecord();
    while (this.pos < end) {
      const tag = this.uint32();
      if (tag === delimited(1)) record.market = this.text();
      else if (tag === varint(2)) record.position = this.uint64() as bigint;
      else if (tag === varint(3)) record.epoch = this.uint64() as bigint;
      else if (tag === delimited(4)) record.account = this.text();
      else if (tag === delimited(5)) record.requestId = this.text();
      else if (tag === varint(6)) record.outcome = this.int32();
      else if (tag === varint(7)) record.reason = this.int32();
      else if (tag === delimited(8) && record.bet === undefined) record.bet = this.bet();
      else if (tag === varint(9)) record.liability = this.int64() as bigint;
      else if (tag === delimited(10) && record.decidedAt === undefined) record.decidedAt = this.time();
      else if (tag === varint(12)) record.version = this.uint64() as bigint;
      else if (tag === varint(14)) record.marketVersion = this.uint64() as bigint;
      else if (tag === varint(17)) record.kind = this.int32();
      else if (tag === delimited(18)) record.ref = this.text();
      else if (tag === delimited(19) && record.notAfter === undefined) record.notAfter = this.time();
      else return this.byLibrary(RecordSchema, start);
    }
    return this.pos === end ? record : this.byLibrary(RecordSchema, start);
  }

  private bet(): Bet {
    const start = this.pos;
    const end = this.end();
    const bet: Bet = { $typeName: "homeward.v1.Bet", selection: 0, side: 0, price: 0, stake: 0n };
    while (this.pos < end) {
      const tag = this.uint32();
      if (tag === varint(1)) bet.selection = this.uint32();
      else if (tag === varint(2)) bet.side = this.int32();
      else if (tag === varint(3)) bet.price = this.uint32();
      else if (tag === varint(4)) bet.stake = this.int64() as bigint;
      else return this.byLibrary(BetSchema, start);
    }
    return this.pos === end ? bet : this.byLibrary(BetSchema, start);
  }

  private time(): Timestamp {
    const start = this.pos;
    const end = this.end();
    const time: Timestamp = { $typeName: "google.protobuf.Timestamp", seconds: 0n, nanos: 0 };
    while (this.pos < end) {
      const tag = this.uint32();
      if (tag === varint(1)) time.seconds = this.int64() as bigint;
      else if (tag === varint(2)) time.nanos = this.int32();
      else return this.byLibrary(TimestampSchema, start);
    }
    return this.pos === end ? time : this.byLibrary(TimestampSchema, start);
  }

  private text(): string {
    const end = this.end();
    const text = this.bytesOfAll.toString("utf8", this.pos, end);
    this.pos = end;
    return text;
  }

  private end(): number {
    return this.uint32() + this.pos;
  }

  /** It also throws for a message whose last field runs past its end. */
  private byLibrary<Desc extends DescMessage>(schema: Desc, start: number): MessageShape<Desc> {
    this.pos = start;
    return fromBinary(schema, this.bytes());
  }
}
