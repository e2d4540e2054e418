// Lets bench/sdks, which describes its trials, time this SDK.
import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Homeward, InDoubtError, loadCluster, MarketStatus, Side } from "@kestrel-odds/homeward";
import { MarketService } from "@kestrel-odds/homeward/v1/market";

const homeward = new Homeward(loadCluster(process.argv[2] ?? ""), { region: "north" });

const below = (limit: number) => Math.floor(limit * Math.random());
const named = (letter: string, i: number) => `${i % 2 === 0 ? "north" : "south"}.${letter}${i}`;
const marketBelow = (limit: number) => named("m", Math.floor(limit * Math.random() ** 3));

/** Each says whether its answer was right. */
const calls: { [call: string]: () => Promise<boolean> } = {
  bet: () => bet(`a${below(1_000_000)}`),
  funded: () => bet(named("a", below(100_000))),
  read: () => read(0),
  page: () => read(1000),
  lookup: async () => {
    const requestId = `b${below(1000)}`;
    return (await homeward.getBet({ market: marketBelow(400), account: "a", requestId })).requestId === requestId;
  },
};

async function bet(account: string): Promise<boolean> {
  const [requestId, stake] = [randomUUID(), BigInt(1 + below(5000))];
  const terms = { selection: 1, side: Side.BACK, price: 250, stake };
  const { record } = await homeward.placeBet({ market: marketBelow(2000), account, requestId, bet: terms });
  return record.requestId === requestId && record.liability === stake;
}

async function read(limit: number): Promise<boolean> {
  const { records, position } = await homeward.read(MarketService.method.readMarket, { market: marketBelow(400), limit });
  return records.length === limit && position > 1000n;
}

async function suspend(): Promise<boolean> {
  const change = { market: "north.stop", requestId: randomUUID(), status: MarketStatus.SUSPENDED };
  return (await homeward.write(MarketService.method.setMarketStatus, change)).record !== undefined;
}

/** One trial. Its times are in milliseconds from when it began. */
class Run {
  readonly tally = { done: 0, waits: [] as number[], stops: [] as number[], cpuSeconds: 0, doubts: 0, failed: 0, lastError: "" };
  private readonly began = performance.now();
  private unfinished = 0;

  constructor(
    private readonly from: number,
    private readonly until: number,
  ) {}

  async play(name: string, rate: number, open: number): Promise<void> {
    const call = calls[name];
    const work = [this.measureCpu()];
    if (call === undefined) work.push(this.readFeed());
    else if (rate > 0) work.push(this.offer(call, rate));
    else work.push(...Array.from({ length: open }, () => this.keepOneOpen(call)));
    if (open !== 1) work.push(this.suspendOften());
    await Promise.all(work);
    while (this.unfinished > 0) await sleep(10);
  }

  private now(): number {
    return performance.now() - this.began;
  }

  private async measureCpu(): Promise<void> {
    await sleep(this.from - this.now());
    const before = process.cpuUsage();
    await sleep(this.until - this.now());
    const { user, system } = process.cpuUsage(before);
    this.tally.cpuSeconds = (user + system) / 1e6;
  }

  private async offer(call: () => Promise<boolean>, rate: number): Promise<void> {
    for (let due = 0; due < this.until; await sleep(1)) {
      for (const now = Math.min(this.now(), this.until); due < now; due += 1000 / (rate * Math.min(0.05 + (2 * due) / this.from, 1))) {
        void this.time(call, this.tally.waits, due, 1);
      }
    }
  }

  private async keepOneOpen(call: () => Promise<boolean>): Promise<void> {
    while (this.now() < this.until) await this.time(call, this.tally.waits, this.now(), 1);
  }

  private async suspendOften(): Promise<void> {
    for (let due = 0; due < this.until; due += 100) {
      if (due > this.now()) await sleep(due - this.now());
      void this.time(suspend, this.tally.stops, due, 0);
    }
  }

  private async readFeed(): Promise<void> {
    for (let askedAt = 0; askedAt < this.until;) {
      for await (const { records } of homeward.readFeed()) {
        this.note(this.tally.waits, askedAt, records.length);
        askedAt = this.now();
        if (askedAt >= this.until) break;
      }
    }
  }

  private async time(call: () => Promise<boolean>, waits: number[], due: number, count: number): Promise<void> {
    this.unfinished++;
    try {
      if (!(await call())) throw new Error("a wrong answer");
      this.note(waits, due, count);
    } catch (error) {
      this.tally[error instanceof InDoubtError ? "doubts" : "failed"]++;
      this.tally.lastError = String(error);
    }
    this.unfinished--;
  }

  private note(waits: number[], due: number, count: number): void {
    const now = this.now();
    if (due >= this.from) waits.push(Math.round((now - due) * 1000));
    if (now >= this.from && now < this.until) this.tally.done += count;
  }
}

await suspend();
console.log("{}");
for await (const line of createInterface({ input: process.stdin })) {
  const [call = "", ...numbers] = line.split(" ");
  const [rate = 0, open = 0, warmMs = 0, measuredMs = 0] = numbers.map(Number);
  const run = new Run(warmMs, warmMs + measuredMs);
  await run.play(call, rate, open);
  console.log(JSON.stringify(run.tally));
}
homeward.close();
