// All that a stock Connect client needs to use Homeward: a token, a way to move on
// from a silent node, and the difference between a final error and an undecided one.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { MessageInitShape } from "@bufbuild/protobuf";
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";
import { BetService } from "./gen/homeward/v1/bet_pb.js";
import type { BetSchema, Record } from "./gen/homeward/v1/record_pb.js";

export type Key = { market: string; account: string; requestId: string };
export type Terms = Required<Pick<MessageInitShape<typeof BetSchema>, "side" | "selection" | "price" | "stake">>;

type Cluster = { token: string; ca?: string; nodes: { name: string; site: string; url: string }[] };

const resolveTimeoutMs = 1000;
const retryPauseMs = 100;

// Whatever is not known to be final is undecided, time-outs and broken connections included.
const finalCodes = [Code.InvalidArgument, Code.AlreadyExists, Code.Unauthenticated, Code.PermissionDenied];

export function undecided(error: unknown): boolean {
  return !finalCodes.includes(ConnectError.from(error).code);
}

export class Homeward {
  private readonly headers: HeadersInit;
  private readonly nodes: Client<typeof BetService>[];
  private current = 0;

  constructor(clusterFile: string) {
    const cluster: Cluster = JSON.parse(readFileSync(clusterFile, "utf8"));
    const number = (name: string) => Number(name.split("-")[1]);
    this.headers = { Authorization: `Bearer ${cluster.token}` };
    this.nodes = cluster.nodes
      .filter((node) => node.site !== "witness")
      // north-1, south-1, north-2: the next node is always in the other region.
      .sort((a, b) => number(a.name) - number(b.name))
      // HTTP/1.1 drops a connection that timed out. HTTP/2 would go on using it.
      .map((node) => createConnectTransport({ baseUrl: node.url, httpVersion: "1.1", nodeOptions: { ca: cluster.ca } }))
      .map((transport) => createClient(BetService, transport));
  }

  // Makes one attempt. If it throws, ask undecided whether the bet may have happened.
  placeBet(key: Key, bet: Terms, timeoutMs: number): Promise<Record> {
    return this.attempt((node) => node.placeBet({ ...key, bet }, { headers: this.headers, timeoutMs }));
  }

  // Learns a bet's fate. If it has none yet, the key is aborted, and the bet can never get in.
  async resolveBet(key: Key): Promise<Record> {
    for (;;) {
      try {
        return await this.attempt((node) => node.resolveBet(key, { headers: this.headers, timeoutMs: resolveTimeoutMs }));
      } catch (error) {
        if (!undecided(error)) throw error;
        await sleep(retryPauseMs * (1 + Math.random()));
      }
    }
  }

  private async attempt(call: (node: Client<typeof BetService>) => Promise<{ record?: Record }>): Promise<Record> {
    const tried = this.current;
    try {
      return (await call(this.nodes[tried])).record!;
    } catch (error) {
      if (undecided(error)) this.current = (tried + 1) % this.nodes.length;
      throw error;
    }
  }
}
