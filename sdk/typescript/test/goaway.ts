// A node that stops sends GOAWAY, and may cut an answer short. These tests do that at the worst moments,
// and make the mistakes that only a program without types can.
import assert from "node:assert/strict";
import { getEventListeners, once } from "node:events";
import { constants, createServer, type ServerHttp2Session, type ServerHttp2Stream } from "node:http2";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Homeward, InDoubtError, Side } from "@kestrel-odds/homeward";
import { AccountService } from "@kestrel-odds/homeward/v1/account";
import { BetService } from "@kestrel-odds/homeward/v1/bet";
import { EntrySchema } from "@kestrel-odds/homeward/v1/entry";
import { MarketService } from "@kestrel-odds/homeward/v1/market";
import { RecordSchema } from "@kestrel-odds/homeward/v1/record";

const key = { market: "north.final", account: "ana", requestId: "b1" };

test("a GOAWAY that refuses the status, beside open calls, does not hang the program", async (t) => {
  let refusals = 0;
  const held = new Map<unknown, ServerHttp2Stream>(); // The newest call that each session has left open.
  const { homeward } = await startNode(t, (stream, isStatus) => {
    const bets = held.get(stream.session);
    if (!isStatus) {
      held.set(stream.session, stream);
      stream.respond({ "content-type": "application/grpc+proto" });
    } else if (bets !== undefined) {
      refusals++;
      stream.session?.goaway(constants.NGHTTP2_NO_ERROR, bets.id);
      bets.end();
    } else {
      answerNotFound(stream);
    }
  });
  const bet = { selection: 1, side: Side.BACK, price: 250, stake: 10n };
  await assert.rejects(homeward.placeBet({ ...key, bet }, { patienceMs: 5000 }), InDoubtError);
  assert(refusals > 0);
});

test("a call just after a GOAWAY on an idle connection does not end the program", async (t) => {
  const { homeward, sessions } = await startNode(t, answerNotFound);
  for (let stop = 0; stop < 20; stop++) {
    for (const session of sessions.splice(0)) if (!session.destroyed) session.goaway();
    for (let turn = 0; turn < stop % 5; turn++) await nextTurn();
    await assert.rejects(homeward.getBet(key, { patienceMs: 30_000 }), { failure: "not-found" });
    await sleep(10);
  }
});

test("an answer that a proxy has cut short, or made up, leaves a write in doubt", async (t) => {
  const cutShort = (stream: ServerHttp2Stream) => {
    stream.respond({ "content-type": "application/grpc+proto" });
    stream.end(Buffer.from([0, 0, 0, 0, 9, 1]));
  };
  const okButCutShort = (stream: ServerHttp2Stream) => {
    stream.respond({ "content-type": "application/grpc+proto" }, { waitForTrailers: true });
    stream.on("wantTrailers", () => stream.sendTrailers({ "grpc-status": "0" })).end(Buffer.from([0, 0, 0, 0, 9, 10, 0]));
  };
  const forbidden = (stream: ServerHttp2Stream) => stream.respond({ ":status": 403 }, { endStream: true });
  for (const answer of [cutShort, okButCutShort, forbidden]) {
    const { homeward } = await startNode(t, (stream) => stream.resume().on("end", () => stream.closed || answer(stream)));
    await assert.rejects(homeward.deposit({ account: "north.ana", requestId: "d1", amount: 1n }, { patienceMs: 1000 }), InDoubtError);
  }
});

test("a write that would be sent as another is refused", async (t) => {
  const { homeward } = await startNode(t, () => {});
  const soon = { patienceMs: 50 };
  const release = { ...key, betRequestId: "b0", cause: 1 };
  for (const mistake of [{ Amount: 5n }, { amount: null }, { amount: 2 ** 53 + 1 }, { amount: "" }, { wholeMarket: "false" }] as object[]) {
    await assert.rejects(homeward.write(BetService.method.releaseBet, { ...release, ...mistake }, soon), { failure: "invalid" });
  }
  for (const mistake of [{ kind: "7" }, { kind: "RECORD_KIND_PAYOUT" }, { kind: 7n }, { kind: 99 }] as object[]) {
    await assert.rejects(homeward.resolveBet({ ...key, ...mistake }, soon), { failure: "invalid" });
  }
  const bet = { selection: 1, side: Side.BACK, price: 250, stake: 10n };
  const ofBets = [{ notAfter: new Date() }, { notAfter: 5 }, { notAfter: null }, { requestId: null }, { requestId: 0 }, { account: 7 }];
  for (const mistake of [...ofBets, { marketVersion: [] }, { kind: 7 }] as object[]) {
    await assert.rejects(homeward.placeBet({ ...key, bet, ...mistake }, soon), { failure: "invalid" });
  }
  await assert.rejects(homeward.read(BetService.method.releaseBet, release, soon), InDoubtError);
});

test("every kind of field takes only its own kind of value", async (t) => {
  const { homeward } = await startNode(t, () => {});
  const soon = { patienceMs: 50 };
  const amend = (change: object) => homeward.amendMarket({ market: key.market, marketVersion: 1n, ...change }, soon);
  for (const removedSelections of ["12", 12, new Set([12]), { 0: 12 }, null, [""], [[12]], [undefined]]) {
    await assert.rejects(amend({ removedSelections }), { failure: "invalid" });
  }
  await assert.rejects(amend({ removedSelections: [12] }), InDoubtError);

  const place = (terms: object) => homeward.placeBet({ ...key, ...terms }, soon);
  for (const notAfter of [{}, [], new Map(), { $d: new Date() }]) await assert.rejects(place({ notAfter }), { failure: "invalid" });
  for (const bet of [new Map(), { selection: "" }, { side: "1" }, { Stake: "" }]) {
    await assert.rejects(place({ bet }), { failure: "invalid" });
  }
  await assert.rejects(place({ notAfter: { seconds: 5n } }), InDoubtError);

  const resolve = (more: object) => homeward.resolveBet({ ...key, ...more }, soon);
  for (const more of [{ Kind: 7 }, { kind: null }, { amount: 5n }]) await assert.rejects(resolve(more), { failure: "invalid" });
  await assert.rejects(resolve({ ref: "slip-7" }), InDoubtError);
});

test("a read is checked as a write is", async (t) => {
  const { homeward } = await startNode(t, () => {});
  const soon = { patienceMs: 50 };
  const refused = (message: RegExp) => ({ failure: "invalid", message });
  const statement = (terms: object) => homeward.readAccount({ account: "north.ana", limit: 100, ...terms }, soon);
  const market = (terms: object) => homeward.read(MarketService.method.readMarket, { market: key.market, ...terms }, soon);
  const feed = (terms: object) => homeward.readFeed(terms, soon).next();
  await assert.rejects(statement({ since: new Date() }), refused(/since as a Timestamp/));
  await assert.rejects(statement({ before: Date.now() }), refused(/before as a Timestamp/));
  await assert.rejects(statement({ newest_first: true }), refused(/no field newest_first/));
  await assert.rejects(market({ after: null }), refused(/is null/));
  await assert.rejects(market({ after: 2 ** 60 }), refused(/64 bits/));
  await assert.rejects(feed({ after: null }), refused(/is null/));
  await assert.rejects(feed({ linger: 200 }), refused(/linger as a Duration/));
  const misspelt = { ...key, type: 3 };
  await assert.rejects(homeward.getBet(misspelt, soon), refused(/no field type/));
  await assert.rejects(statement({ since: { seconds: 5n }, after: 3n }), { failure: "unanswered" });
});

test("any read takes a key, a record or an entry that the SDK gave", async (t) => {
  const { homeward } = await startNode(t, () => {});
  const soon = { patienceMs: 50 };
  const doubts = [homeward.deposit({ account: "north.ana", requestId: "d1", amount: 1n }, soon), homeward.resolveBet(key, soon)];
  const keys = await Promise.all(doubts.map((doubt) => doubt.catch((error) => error.key)));
  const reads = [
    (given: object) => homeward.read(AccountService.method.getEntry, given, soon),
    (given: object) => homeward.read(BetService.method.getBet, given, soon),
    (given: object) => homeward.read(MarketService.method.readMarket, given, soon),
    (given: object) => homeward.readAccount(given, soon),
  ];
  for (const given of [...keys, create(RecordSchema, key), create(EntrySchema, key)]) {
    for (const read of reads) {
      await assert.rejects(read(given), { failure: "unanswered" });
      await assert.rejects(read({ ...given, newest_first: true }), { failure: "invalid", message: /no field newest_first/ });
    }
  }
});

test("a feed whose cursor is misspelt does not start again from its beginning", async (t) => {
  const { homeward } = await startNode(t, () => {});
  const request: object = { cursor: "saved" };
  await assert.rejects(homeward.readFeed(request, { patienceMs: 50 }).next(), { failure: "invalid" });
});

test("a field that is inherited, as a getter is, is sent, and is checked", async (t) => {
  let sent = "";
  const { homeward } = await startNode(t, (stream) => {
    stream.on("data", (bytes) => {
      sent += bytes;
      if (sent.includes("north.final")) homeward.close();
    });
  });
  const inheriting = (fields: object) => Object.assign(Object.create(fields), { market: "north.final", account: "ana" });
  await assert.rejects(homeward.placeBet(inheriting({ notAfter: new Date() })), { failure: "invalid" });
  await assert.rejects(homeward.placeBet(inheriting({ ref: "slip-7" })), InDoubtError);
  assert(sent.includes("slip-7"));
});

test("calls that share a signal give it one listener, since each more would cost as much as all before", async (t) => {
  const { homeward } = await startNode(t, () => {});
  const stop = new AbortController();
  const listeners = () => getEventListeners(stop.signal, "abort").length;
  const place = (patienceMs: number) => assert.rejects(homeward.placeBet(key, { signal: stop.signal, patienceMs }), InDoubtError);
  await place(1);
  assert.equal(listeners(), 0);
  const patient = Array.from({ length: 100 }, () => place(3_600_000));
  await place(1);
  assert.equal(listeners(), 1);
  stop.abort();
  await Promise.all(patient);
  assert.equal(listeners(), 0);
});

function answerNotFound(stream: ServerHttp2Stream): void {
  stream.resume().on("end", () => {
    if (!stream.closed) stream.respond({ "content-type": "application/grpc+proto", "grpc-status": "5" }, { endStream: true });
  });
}

async function startNode(t: TestContext, serve: (stream: ServerHttp2Stream, isStatus: boolean) => void) {
  const sessions: ServerHttp2Session[] = [];
  const server = createServer()
    .on("session", (session) => sessions.push(session))
    .on("stream", (stream, headers) => {
      stream.on("error", () => {}); // The client resets what it gives up.
      serve(stream, headers[":path"]?.endsWith("/GetStatus") === true);
    });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const homeward = new Homeward({ token: "secret", nodes: [{ url, site: "north" }] });
  t.after(() => {
    homeward.close();
    server.close();
  });
  return { homeward, sessions };
}
