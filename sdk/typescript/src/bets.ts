import { PassThrough } from "node:stream";
import { create } from "@bufbuild/protobuf";
import { durationMs, timestampNow } from "@bufbuild/protobuf/wkt";
import { ConnectError, createClient, type Transport } from "@connectrpc/connect";
import { finalError, pushbackHeader, statusHeader } from "./errors.js";
import { type Answer, BetService, type Item, ItemSchema } from "./gen/homeward/v1/bet_pb.js";
import { MarketService } from "./gen/homeward/v1/market_pb.js";
import { RecordKind } from "./gen/homeward/v1/record_pb.js";
import type { Write } from "./kinds.js";
import { tearDown } from "./session.js";

/** Far beyond any that is valid. With the pacer's bound on a batch, it keeps every message small. */
const maxTextLength = 256;

interface Waiter {
  resolve(answer: Answer): void;
  reject(error: Error): void;
  timer: NodeJS.Timeout;
}

/**
 * One PlaceBets or MoveFunds stream, which carries a node's writes until it ends. A batch is whatever came in one turn of the
 * event loop, so a busier client pays less for each bet. A call for each bet costs it several times the CPU.
 */
export class BetStream {
  ended = false;
  private readonly batches = new PassThrough({ objectMode: true });
  private readonly hangUp = new AbortController();
  private readonly waiters = new Map<bigint, Waiter>();
  private batch: Item[] = [];
  private lastTag = 0n;

  /** A request that is too large could break a whole message, and other people's bets with it. */
  static carries({ kind }: Write, request: object): boolean {
    const isSmall = Object.values(request).every((value) => typeof value !== "string" || value.length <= maxTextLength);
    return kind !== RecordKind.CHANGE && kind !== RecordKind.ENTRY && isSmall;
  }

  constructor(
    transport: Transport,
    private readonly movesFunds: boolean,
  ) {
    void this.receive(transport);
  }

  /** Fails as a call of its own would. If no answer comes in time, the whole stream is taken to be lost. */
  send(write: Write, { $typeName: _, ...fields }: { $typeName?: string }, timeoutMs: number): Promise<Answer> {
    const tag = ++this.lastTag;
    if (this.batch.length === 0) setImmediate(() => this.flush());
    const item = create(ItemSchema, { ...fields, ...write, tag });
    if (item.notAfter !== undefined) item.sentAt = timestampNow();
    this.batch.push(item);
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => this.end(new Error(`a bet had no answer for ${timeoutMs} ms`)), timeoutMs);
      this.waiters.set(tag, { resolve, reject, timer });
    });
  }

  end(error: Error): void {
    this.ended = true;
    for (const tag of this.waiters.keys()) this.take(tag)?.reject(error);
    this.batches.end();
    tearDown(() => this.hangUp.abort());
  }

  private flush(): void {
    if (!this.ended) this.batches.write({ items: this.batch });
    this.batch = [];
  }

  private async receive(transport: Transport): Promise<void> {
    let answered = false;
    try {
      const open = this.movesFunds ? createClient(MarketService, transport).moveFunds : createClient(BetService, transport).placeBets;
      for await (const { answers } of open(this.batches, { signal: this.hangUp.signal })) {
        answered = true;
        for (const answer of answers) this.deliver(answer);
      }
      this.end(new Error("the node ended the stream"));
    } catch (error) {
      // If the token was refused before any answer, no item was processed. After any other error they are undecided, whatever its code.
      const { message, metadata } = ConnectError.from(error);
      const refused = !answered && finalError(error)?.failure === "denied";
      this.end(refused ? (error as Error) : new ConnectError(`the stream ended: ${message}`, undefined, metadata));
    }
  }

  private deliver(answer: Answer): void {
    const waiter = this.take(answer.tag);
    if (answer.error === undefined) {
      waiter?.resolve(answer);
      return;
    }
    const { message, code, retryAfter } = answer.error;
    const metadata = { [statusHeader]: String(code), [pushbackHeader]: String(retryAfter ? durationMs(retryAfter) : 0) };
    waiter?.reject(new ConnectError(message, code as number, metadata));
  }

  private take(tag: bigint): Waiter | undefined {
    const waiter = this.waiters.get(tag);
    this.waiters.delete(tag);
    clearTimeout(waiter?.timer);
    return waiter;
  }
}
