// A program that places an account's bets through a stock Connect client, and resolves them when in doubt.
// It keeps no money: Homeward does. It reads one bet a line: side, selection, price and stake.
//
//   npm ci && npm run build
//   echo back 1 250 1000 | npm start -- ../../.homeward/cluster.json north.final north.ana
import { createInterface } from "node:readline";
import { Side } from "./gen/homeward/v1/record_pb.js";
import { Homeward, type Terms } from "./homeward.js";
import { place } from "./place.js";

const [clusterFile, market, account] = process.argv.slice(2);
if (account === undefined) throw new Error("give a cluster.json, a market and an account");

const homeward = new Homeward(clusterFile);
for await (const line of createInterface({ input: process.stdin })) {
  await place(homeward, market, account, parse(line));
}

function parse(line: string): Terms {
  const [, side, selection, price, stake] = /^(back|lay) (\d+) (\d+) (\d+)$/.exec(line) ?? [];
  if (side === undefined) throw new Error(`"${line}" is not a bet: write one like "back 1 250 1000"`);
  return { side: side === "back" ? Side.BACK : Side.LAY, selection: Number(selection), price: Number(price), stake: BigInt(stake) };
}
