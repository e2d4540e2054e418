// Lets the scenarios in test/integration/sdks, which describe its commands, drive this SDK.
import { createInterface } from "node:readline";
import { Homeward, HomewardError, InDoubtError, loadCluster, Outcome, type Record, type Region, Side } from "@kestrel-odds/homeward";
import { MarketService } from "@kestrel-odds/homeward/v1/market";

const [clusterFile = "", region] = process.argv.slice(2);
const homeward = new Homeward(loadCluster(clusterFile), { region: region as Region | undefined });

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
  const options = { patienceMs: Number(patience) };
  switch (verb) {
    case "place": {
      const bet = { selection: 1, side: Side.BACK, price: 250, stake: BigInt(stake) };
      return describe((await homeward.placeBet({ ...key, bet }, options)).record);
    }
    case "resolve":
      return describe((await homeward.resolveBet(key, options)).record);
    case "get":
      return describe(await homeward.getBet(key, options));
    case "create":
      await homeward.write(MarketService.method.createMarkets, { markets: [{ id: market, selections: 2 }] }, options);
      return "created";
    case "escrow":
      return `escrow ${(await homeward.read(MarketService.method.readMarket, { market }, options)).escrow}`;
    case "read":
    case "follow":
      for await (const page of homeward.readFeed({ after: words[0], follow: verb === "follow" })) {
        for (const record of page.records) say(describe(record));
        say(`cursor ${page.cursor}`);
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

function describeError(error: unknown): string {
  if (error instanceof InDoubtError) return `doubt ${error.key.market}/${error.key.account}/${error.key.requestId}`;
  if (error instanceof HomewardError) return `error ${error.failure}`;
  throw error;
}
