// Lets the scenarios in test/integration/sdks, which describe its commands, drive this SDK.
import dns from "node:dns";
import { createInterface } from "node:readline";
import {
  AccountStatus,
  type Entry,
  Homeward,
  HomewardError,
  InDoubtError,
  type Key,
  LimitKind,
  LimitPeriod,
  loadCluster,
  MarketStatus,
  Outcome,
  type Record,
  type Region,
  ReleaseCause,
  Side,
} from "@kestrel-odds/homeward";
import { MarketService } from "@kestrel-odds/homeward/v1/market";

const [clusterFile = "", region] = process.argv.slice(2);
if (process.env.ALL_ON_LOOPBACK) {
  const { lookup } = dns;
  Object.assign(dns, { lookup: (_: string, ...rest: unknown[]) => Reflect.apply(lookup, dns, ["127.0.0.1", ...rest]) });
}
const maxInFlight = Number(process.env.MAX_IN_FLIGHT) || undefined;
const homeward = new Homeward(loadCluster(clusterFile), { region: region as Region | undefined, maxInFlight });
/** All calls share it, as they may the signal of a program's shutdown. */
const { signal } = new AbortController();

let goOn = () => {};
const toldToGoOn = new Promise<void>((resolve) => {
  goOn = resolve;
});
const doubts = new Map<string, Key>();

createInterface({ input: process.stdin })
  .on("line", (line) => {
    const [id, ...command] = line.split(" ");
    const say = (text: string) => process.stdout.write(`${id} ${text}\n`);
    obey(command, say).then(say, (error) => say(describeError(error)));
  })
  .on("close", () => homeward.close());

async function obey([verb, ...words]: string[], say: (text: string) => void): Promise<string> {
  const [patience, market = "", account = "", requestId = "", stake = "0"] = words;
  const key = { market, account, requestId };
  const options = { patienceMs: Number(patience), signal };
  const suspension = { market, requestId, status: MarketStatus.SUSPENDED };
  const all = verb === "follow-all";
  switch (verb) {
    case "place": {
      const bet = { selection: 1, side: Side.BACK, price: 250, stake: BigInt(stake) };
      return describe((await homeward.placeBet({ ...key, bet }, options)).record);
    }
    case "suspend":
      return describe((await homeward.write(MarketService.method.setMarketStatus, suspension, options)).record as Record);
    case "suspend-many":
      await homeward.write(MarketService.method.setMarketStatuses, { changes: [suspension] }, options);
      return "suspended";
    case "be-busy":
      setInterval(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, Number(words[0]))).unref();
      return "busy";
    case "go-on":
      goOn();
      return "going";
    case "resolve":
      return describe((await homeward.resolveBet(key, options)).record);
    case "cancel":
      return describe((await homeward.cancelBet({ ...key, betRequestId: requestId }, options)).record);
    case "release": {
      const release = { ...key, betRequestId: requestId.split(":")[0], cause: ReleaseCause.VOID, amount: BigInt(stake) || undefined };
      return describe((await homeward.releaseBet(release, options)).record);
    }
    case "payout":
      return describe((await homeward.payOut({ ...key, amount: BigInt(stake) }, options)).record);
    case "reverse":
      return describe((await homeward.reversePayout({ ...key, payoutRequestId: requestId.split(":")[0] }, options)).record);
    case "remaining":
      return `remaining ${(await homeward.getRemaining(key, options)).remaining}`;
    case "amend":
      return describe((await homeward.amendMarket({ market, requestId, marketVersion: 1n, maxStake: BigInt(stake) }, options)).record);
    case "settle":
      return describe((await homeward.resolveBet(doubts.get(requestId) ?? key, options)).record);
    case "deposit":
    case "withdraw":
      return describeEntry((await homeward[verb]({ account, requestId, amount: BigInt(stake) }, options)).entry);
    case "limit": {
      const limit = { account, requestId, kind: LimitKind.DEPOSIT, period: LimitPeriod.DAY, amount: BigInt(stake) };
      return describeEntry((await homeward.setAccountLimit(limit, options)).entry);
    }
    case "exclude":
      return describeEntry((await homeward.setAccountStatus({ account, requestId, status: AccountStatus.EXCLUDED }, options)).entry);
    case "exclude-until": {
      const change = { account, requestId, status: AccountStatus.EXCLUDED, until: { seconds: 1n << 32n } };
      return describeEntry((await homeward.setAccountStatus(change, options)).entry);
    }
    case "settle-entry":
      return describeEntry((await homeward.resolveEntry(doubts.get(requestId) ?? key, options)).entry);
    case "balance":
      return `balance ${(await homeward.readAccount({ account }, options)).balance}`;
    case "newest":
      return `balance ${(await homeward.readAccount({ account, newestFirst: true }, options)).balance}`;
    case "get":
      return describe(await homeward.getBet(key, options));
    case "create":
    case "create-as-read": {
      const markets = market.split(",").map((id) => ({ id, selections: 2 }));
      await homeward[verb === "create" ? "write" : "read"](MarketService.method.createMarkets, { markets }, options);
      return "created";
    }
    case "halt":
      await homeward.write(MarketService.method.halt, { halt: "storm" }, options);
      return "halted";
    case "escrow":
      return `escrow ${(await homeward.read(MarketService.method.readMarket, { market }, options)).escrow}`;
    case "read":
    case "read-pausing":
    case "follow":
    case "follow-all":
      for await (const page of homeward.readFeed({ after: words[0], follow: verb.startsWith("follow"), allKinds: all, entries: all })) {
        for (const record of page.records) say(describe(record));
        for (const entry of page.entries) say(describeEntry(entry));
        for (const { shard } of page.books) say(`books ${shard}`);
        say(`cursor ${page.cursor}`);
        if (verb === "read-pausing") await toldToGoOn;
      }
      return "end";
    case "close":
      homeward.close();
      return "closed";
  }
  throw new Error(`unknown command ${verb}`);
}

function describe(r: Record): string {
  return `record ${r.market}/${r.account}/${r.requestId} ${Outcome[r.outcome]} ${r.position} ${r.liability}`;
}

function describeEntry(e: Entry): string {
  return `entry ${e.market}/${e.account}/${e.requestId} ${Outcome[e.outcome]} ${e.position} ${e.balance}`;
}

function describeError(error: unknown): string {
  if (error instanceof InDoubtError) {
    doubts.set(error.key.requestId, error.key);
    return `doubt ${error.key.market}/${error.key.account}/${error.key.requestId}`;
  }
  if (error instanceof HomewardError) return `error ${error.failure}`;
  throw error;
}
