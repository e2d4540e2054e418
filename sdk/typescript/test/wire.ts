// The SDK encodes items and decodes bets' records by itself. These tests hold both to what the protobuf library does.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { WireType } from "@bufbuild/protobuf/wire";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { Homeward, type Record, RecordKind } from "@kestrel-odds/homeward";
import { BetService, type Item, ItemSchema, PlaceBetRequestSchema } from "@kestrel-odds/homeward/v1/bet";
import { ClusterService } from "@kestrel-odds/homeward/v1/cluster";
import { FeedService } from "@kestrel-odds/homeward/v1/feed";
import { MarketService, ReadItemSchema } from "@kestrel-odds/homeward/v1/market";
import { BetSchema, RecordSchema } from "@kestrel-odds/homeward/v1/record";

const key = { market: "north.final", account: "ana", requestId: "b1" };
const wholes = [0n, 1n, 127n, 128n, 2n ** 31n, 2n ** 32n + 129n, 2n ** 53n - 1n, 2n ** 53n + 1n, 2n ** 63n - 1n, -1n, -(2n ** 63n)];
const texts = ["", "x", "x".repeat(127), "x".repeat(128), "x".repeat(700), "é", "a€😀".repeat(30), "\ufeffmarked"];
/** So many that they fill several slabs, and one ends at every sort of place. */
const bets = wholes.flatMap((whole) =>
  texts.map((ref) => ({
    ...key,
    ref,
    bet: { selection: Number(BigInt.asUintN(32, whole)), side: Number(BigInt.asIntN(32, whole)), price: 250, stake: whole },
    marketVersion: BigInt.asUintN(64, whole),
    notAfter: { seconds: whole, nanos: Number(BigInt.asIntN(32, whole)) },
  })),
);
const records = [
  ...bets.map((bet) => ({ ...bet, position: bet.marketVersion, epoch: 2n, outcome: 1, reason: 3, liability: bet.bet.stake })),
  { ...key, kind: RecordKind.BET, version: 3n, decidedAt: { seconds: 5n, nanos: 6 } },
  { ...key, kind: RecordKind.RELEASE, betRequestId: "b0", amount: 5n },
  { ...key, rules: { selections: 3, removedSelections: [1, 2] } },
  {},
].map((init) => create(RecordSchema, init));
const ofALaterNode = [{ no: 999, wireType: WireType.Varint, data: Uint8Array.of(7) }];
records.push({ ...create(RecordSchema, key), $unknown: ofALaterNode });

test("a write arrives with the fields that it was given", async (t) => {
  const { homeward, items } = await startNode(t);
  const wantItems = (...want: MessageInitShape<typeof ItemSchema>[]) =>
    assert.deepEqual(
      items.splice(0).map((item) => ({ ...item, tag: 0n })),
      want.map((item) => ({ ...create(ItemSchema, item) })),
    );
  await Promise.all(bets.map((bet) => homeward.placeBet(bet)));
  wantItems(...bets.map((bet) => ({ ...bet, kind: RecordKind.BET })));

  const release = { ...key, betRequestId: "b0", cause: 1, wholeMarket: true };
  await Promise.all([homeward.releaseBet(release), homeward.releaseBet({ ...release, amount: 0n })]);
  wantItems({ ...release, kind: RecordKind.RELEASE }, { ...release, kind: RecordKind.RELEASE, amount: 0n });
  await homeward.resolveBet({ ...key, kind: RecordKind.PAYOUT });
  wantItems({ ...key, kind: RecordKind.PAYOUT, resolve: true });
});

test("a number that its field cannot hold is refused, and spoils no later request", async (t) => {
  const { homeward, items } = await startNode(t);
  const numbers = [{ price: -1 }, { price: 2 ** 32 }, { price: 2.5 }, { price: Number.NaN }, { side: 2 ** 31 }];
  for (const bet of [...numbers, { stake: 2n ** 63n }, { stake: -(2n ** 63n) - 1n }]) {
    await assert.rejects(homeward.placeBet({ ...key, bet }), { failure: "invalid" });
  }
  for (const marketVersion of [-1n, 2n ** 64n]) await assert.rejects(homeward.placeBet({ ...key, marketVersion }), { failure: "invalid" });
  await homeward.placeBet(key);
  assert.deepEqual(items, [create(ItemSchema, { ...key, kind: RecordKind.BET })]);
});

test("a bet with a field of a later schema goes alone, and with that field", async (t) => {
  const { homeward } = await startNode(t);
  const bet = { ...create(BetSchema), $unknown: ofALaterNode };
  for (const request of [
    { ...create(PlaceBetRequestSchema, key), $unknown: ofALaterNode },
    { ...key, bet },
  ]) {
    assert.equal((await homeward.placeBet(request)).record.ref, "alone, with 1 unknown");
  }
});

test("a record is as the library would decode it, in an answer, a page and the feed", async (t) => {
  const { homeward } = await startNode(t);
  const plain = (record: Record) => ({ ...record, $unknown: record.$unknown?.map(({ no, data }) => [no, ...data]) });
  const want = records.map((record) => plain(fromBinary(RecordSchema, toBinary(RecordSchema, record))));
  const receipts = await Promise.all(records.map(() => homeward.placeBet(key)));
  assert.deepEqual(receipts[0]?.durableIn, ["north", "south"]);
  const page = await homeward.read(MarketService.method.readMarket, { market: key.market, limit: 1000 });
  assert.equal(page.escrow, 7n);
  const { value: ofFeed } = await homeward.readFeed().next();
  assert.equal(ofFeed.cursor, "next");
  for (const got of [receipts.map(({ record }) => record), page.records, ofFeed.records]) assert.deepEqual(got.map(plain), want);
});

test("a short read arrives on a stream, with the fields that it was given", async (t) => {
  const { homeward, reads } = await startNode(t);
  const read = { market: key.market, after: 5n, limit: 3, consistency: 2, allKinds: true };
  assert.equal((await homeward.read(MarketService.method.readMarket, read)).escrow, 8n);
  assert.deepEqual(reads, [create(ReadItemSchema, { ...read })]);
});

/** The node answers the writes with the records above, in turn. */
async function startNode(t: TestContext) {
  const [items, reads]: [Item[], object[]] = [[], []];
  let answered = 0;
  async function* answerWrites(batches: AsyncIterable<{ items: Item[] }>) {
    for await (const batch of batches) {
      items.push(...batch.items);
      const durableIn = ["north", "south"];
      yield { answers: batch.items.map(({ tag }) => ({ tag, durableIn, record: records[answered++ % records.length] })) };
    }
  }
  const handler = connectNodeAdapter({
    routes: (router) => {
      router.rpc(BetService.method.placeBets, answerWrites).rpc(MarketService.method.moveFunds, answerWrites);
      router.rpc(BetService.method.placeBet, ({ $unknown, bet }) => ({
        record: { ref: `alone, with ${($unknown ?? bet?.$unknown)?.length} unknown` },
      }));
      router.rpc(MarketService.method.readMarket, () => ({ escrow: 7n, records }));
      router.rpc(MarketService.method.readMarkets, async function* (batches) {
        for await (const batch of batches) {
          reads.push(...batch.items);
          yield { answers: batch.items.map(({ tag }) => ({ tag, reading: { escrow: 8n } })) };
        }
      });
      router.rpc(FeedService.method.readFeed, async function* () {
        yield { records, cursor: "next" };
      });
      router.rpc(ClusterService.method.getStatus, () => ({}));
    },
  });
  const server = createServer(handler);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const homeward = new Homeward({ token: "secret", nodes: [{ url, site: "north" }] });
  t.after(() => {
    homeward.close();
    server.close();
  });
  return { homeward, items, reads };
}
