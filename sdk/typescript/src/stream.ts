import { fromBinary, type Message } from "@bufbuild/protobuf";
import { durationMs, type Empty, EmptySchema } from "@bufbuild/protobuf/wkt";
import { ConnectError, type Transport } from "@connectrpc/connect";
import { type Attempt, attemptTimeoutMs } from "./attempt.js";
import { decode } from "./decode.js";
import { finalError, pushbackHeader, statusHeader } from "./errors.js";
import type { ItemError } from "./gen/homeward/v1/bet_pb.js";
import type { Record } from "./gen/homeward/v1/record_pb.js";
import type { Carrier } from "./items.js";
import type { Pacer } from "./pacer.js";
import { tearDown } from "./session.js";
import { Writer } from "./writer.js";

/** This keeps a message under the 4 MiB that a node accepts. */
const maxBatch = 2048;
/** A message costs both ends as much as dozens of bets do. So a lone request leaves at once, but the next waits for this long after it. */
const batchGapMs = 2;
/** A message with so many suggests a backlog, and takes milliseconds. */
const manyAnswers = 256;
/** The number of the list of items, in each stream's request. */
const itemsField = 1;

/** What the answers of every stream have in common. */
interface Answer {
  tag: bigint;
  error?: ItemError;
  record?: Record;
  durableIn?: string[];
  reading?: Message;
}

/**
 * One two-way stream, which carries a node's items until it ends. A batch is whatever came while the last
 * was being written, so a busier client pays less for each.
 */
export class Stream {
  ended = false;
  private readonly hangUp = new AbortController();
  private readonly waiters = new Map<number, Attempt>();
  /** Their tags run up to `lastTag`. */
  private readonly unsent: Uint8Array[] = [];
  private readonly writer = new Writer();
  private wake?: () => void;
  private lastTag = 0;
  private sentAt = Number.NEGATIVE_INFINITY;
  /** A node answers every item, so a stream that owes some and has long been silent is lost. */
  private readonly silence = setTimeout(() => {
    if (this.waiters.size > 0) this.end(new Error(`the stream had no answer for ${attemptTimeoutMs} ms`));
  }, attemptTimeoutMs);

  constructor(
    transport: Transport,
    private readonly pacer: Pacer,
    private readonly carrier: Carrier,
    private readonly onAnswers: () => void,
  ) {
    void this.receive(transport);
  }

  /** Fails as a call of its own would. */
  send(item: Uint8Array, attempt: Attempt): void {
    if (this.waiters.size === 0) this.silence.refresh();
    this.unsent.push(item);
    this.wakeSoon();
    this.waiters.set(++this.lastTag, attempt);
  }

  end(error: Error): void {
    this.ended = true;
    clearTimeout(this.silence);
    for (const attempt of this.waiters.values()) attempt.failed(error);
    this.waiters.clear();
    this.wakeSoon();
    tearDown(() => this.hangUp.abort());
  }

  /** It waits at least for the end of the turn, so that the turn's other requests go too. */
  private wakeSoon(): void {
    if (this.wake === undefined) return;
    const waitMs = this.sentAt + batchGapMs - performance.now();
    if (waitMs >= 1) setTimeout(this.wake, waitMs);
    else setImmediate(this.wake);
    this.wake = undefined;
  }

  /** As an Empty, a batch passes through Connect as the bytes that it is. */
  private async *batches(): AsyncGenerator<Empty> {
    while (!this.ended) {
      if (this.unsent.length > 0) {
        yield fromBinary(EmptySchema, this.takeBatch());
      } else {
        await new Promise<void>((resolve) => {
          this.wake = resolve;
        });
      }
    }
  }

  private takeBatch(): Uint8Array {
    const tagField = this.carrier.item.field.tag.number;
    let tag = this.lastTag - this.unsent.length;
    for (const item of this.unsent.splice(0, maxBatch)) {
      const opened = this.writer.open(itemsField);
      this.writer.raw(item);
      this.writer.integer(tagField, ++tag);
      this.writer.close(opened);
    }
    this.sentAt = performance.now();
    return this.writer.finish();
  }

  private async receive(transport: Transport): Promise<void> {
    const { method } = this.carrier;
    let answered = false;
    try {
      const raw = { ...method, input: EmptySchema, output: EmptySchema };
      for await (const message of (await transport.stream(raw, this.hangUp.signal, undefined, undefined, this.batches())).message) {
        if (this.ended) return;
        answered = true;
        this.silence.refresh();
        this.onAnswers();
        const { answers } = decode(method.output, message) as Message & { answers: Answer[] };
        for (const answer of answers) this.deliver(answer);
        if (answers.length >= manyAnswers) await this.pacer.turn(); // More may be waiting.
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
    const tag = Number(answer.tag);
    const attempt = this.waiters.get(tag);
    this.waiters.delete(tag);
    const { error, reading, record, durableIn } = answer;
    if (error !== undefined) {
      const { message, code, retryAfter } = error;
      const metadata = { [statusHeader]: String(code), [pushbackHeader]: String(retryAfter ? durationMs(retryAfter) : 0) };
      attempt?.failed(new ConnectError(message, code as number, metadata));
    } else if (reading === undefined && record === undefined) {
      attempt?.failed(new Error("the answer is empty"));
    } else {
      attempt?.answered(reading ?? ({ $typeName: attempt.method.output.typeName, record, durableIn } as Message));
    }
  }
}
