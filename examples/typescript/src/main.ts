// A wallet that reserves funds, places a bet through the SDK, and resolves it
// when in doubt. It reads one bet a line: side, selection, price and stake. A fifth word is
// the id of its slip, which is otherwise drawn. To repeat such a line is to click twice.
//
//   (cd ../../sdk/typescript && npm ci && npm run build)
//   npm ci && npm run build
//   echo back 1 250 1000 | npm start -- ../../.homeward/cluster.json north.final ana
import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import { Homeward, loadCluster, Side } from "@kestrel-odds/homeward";
import { type Terms, Wallet } from "./wallet.js";

const funds = 100_000n;

const [clusterFile, market, account] = process.argv.slice(2);
if (account === undefined) throw new Error("give a cluster.json, a market and an account");

const homeward = new Homeward(loadCluster(clusterFile));
const wallet = new Wallet(homeward, account, funds);
for await (const line of createInterface({ input: process.stdin })) {
  await wallet.bet(market, line.split(" ")[4] ?? randomUUID(), parse(line));
}
homeward.close();

function parse(line: string): Terms {
  const [, side, selection, price, stake] = /^(back|lay) (\d+) (\d+) (\d+)(?: \S+)?$/.exec(line) ?? [];
  if (side === undefined || Number(price) < 101) throw new Error(`"${line}" is not a bet: write one like "back 1 250 1000"`);
  return { side: side === "back" ? Side.BACK : Side.LAY, selection: Number(selection), price: Number(price), stake: BigInt(stake) };
}
