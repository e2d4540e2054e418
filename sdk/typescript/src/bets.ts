import { create } from "@bufbuild/protobuf";
import { durationMs } from "@bufbuild/protobuf/wkt";
import { ConnectError, createClient, type Transport } from "@connectrpc/connect";
import { finalError, pushbackHeader, statusHeader } from "./errors.js";
import { type Answer, BetService, type Item, ItemSchema } from "./gen/homeward/v1/bet_pb.js";
import { MarketService } from "./gen/homeward/v1/market_pb.js";
import { RecordKind } from "./gen/homeward/v1/record_pb.js";
import type { Write } from "./kinds.js";
import type { Pacer } from "./pacer.js";
import { tearDown } from "./session.js";

/** Far beyond all the text of any valid request. */
const maxTextLength = 1024;
/** These keep a message under the 4 MiB that a node accepts, at three bytes a character, and its encoding to tens of milliseconds. */
const maxBatch = { items: 2048, textLength: 1 << 20 };
/** A message with so many suggests a backlog, and takes milliseconds. */
const manyAnswers = 128;

interface Waiter {
  resolve(answer: Answer): void;
  reject(error: Error): void;
  timer: NodeJS.Timeout;
}

/**
 * One PlaceBets or MoveFunds stream, which carries a node's writes until it ends. A batch is whatever came while the last
 * was being written, so a busier client pays less for each bet. A call for each bet costs it several times the CPU.
 */
export class BetStream {
  ended = false;
  private readonly hangUp = new AbortController();
  private readonly waiters = new Map<bigint, Waiter>();
  private readonly unsent: Item[] = [];
  private wake?: () => void;
  private lastTag = 0n;

  /** A request that is too large could break a whole message, and other people's bets with it. */
  static carries({ kind }: Write, request: object): boolean {
    return kind !== RecordKind.CHANGE && kind !== RecordKind.ENTRY && textLengthOf(request) <= maxTextLength;
  }

  constructor(
    transport: Transport,
    private readonly pacer: Pacer,
    private readonly movesFunds: boolean,
  ) {
    void this.receive(transport);
  }

  /** Fails as a call of its own would. If no answer comes in time, the whole stream is taken to be lost. */
  send(write: Write, { $typeName: _, ...fields }: { $typeName?: string }, timeoutMs: number): Promise<Answer> {
    const tag = ++this.lastTag;
    this.unsent.push(create(ItemSchema, { ...fields, ...write, tag }));
    this.wakeSoon();
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => this.end(new Error(`a bet had no answer for ${timeoutMs} ms`)), timeoutMs);
      this.waiters.set(tag, { resolve, reject, timer });
    });
  }

  end(error: Error): void {
    this.ended = true;
    for (const tag of this.waiters.keys()) this.take(tag)?.reject(error);
    this.wakeSoon();
    tearDown(() => this.hangUp.abort());
  }

  /** It waits for the end of the turn, so that the turn's other bets go too. */
  private wakeSoon(): void {
    if (this.wake !== undefined) setImmediate(this.wake);
    this.wake = undefined;
  }

  private async *batches(): AsyncGenerator<{ items: Item[] }> {
    while (!this.ended) {
      if (this.unsent.length > 0) {
        yield { items: this.takeBatch() };
      } else {
        await new Promise<void>((resolve) => {
          this.wake = resolve;
        });
      }
    }
  }

  private takeBatch(): Item[] {
    let textLength = 0;
    const firstLeft = this.unsent.findIndex((item, count) => {
      textLength += textLengthOf(item);
      return count === maxBatch.items || textLength > maxBatch.textLength;
    });
    return this.unsent.splice(0, firstLeft < 0 ? this.unsent.length : firstLeft);
  }

  private async receive(transport: Transport): Promise<void> {
    let answered = false;
    try {
      const open = this.movesFunds ? createClient(MarketService, transport).moveFunds : createClient(BetService, transport).placeBets;
      for await (const { answers } of open(this.batches(), { signal: this.hangUp.signal })) {
        answered = true;
        for (const answer of answers) this.deliver(answer);
        if (answers.length >= manyAnswers) await this.pacer.turn(); // The next message is decoded as soon as it is asked for.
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

function textLengthOf(message: object): number {
  return Object.values(message).reduce((sum, value) => sum + (typeof value === "string" ? value.length : 0), 0);
}
