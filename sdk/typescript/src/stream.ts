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
import { Slots } from "./slots.js";
import { Writer } from "./writer.js";

/** This keeps a message under the 4 MiB that a node accepts. */
const maxBatch = 2048;
/** A message costs both ends as much as dozens of bets do. So a lone request leaves at once, but the next waits for this long after it. */
const batchGapMs = 2;
/** So many take milliseconds, with what the program does about them. A backlog is dealt with in steps of that size. */
const answersInStep = 256;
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
  private readonly waiters = new Slots<Attempt>();
  /** The batches that are full, and then what the writer has. */
  private readonly unsent: Uint8Array[] = [];
  private readonly writer = new Writer();
  private wake?: () => void;
  private lastError?: ConnectError;
  private itemsInWriter = 0;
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
    const opened = this.writer.open(itemsField);
    this.writer.raw(item);
    this.writer.integer(this.carrier.item.field.tag.number, this.waiters.put(attempt));
    this.writer.close(opened);
    if (++this.itemsInWriter === maxBatch) this.unsent.push(this.finishBatch());
    this.wakeSoon();
  }

  end(error: Error): void {
    this.ended = true;
    clearTimeout(this.silence);
    for (const attempt of this.waiters.takeAll()) attempt.failed(error);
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
      if (this.unsent.length + this.itemsInWriter > 0) {
        this.sentAt = performance.now();
        yield fromBinary(EmptySchema, this.unsent.shift() ?? this.finishBatch());
      } else {
        await new Promise<void>((resolve) => {
          this.wake = resolve;
        });
      }
    }
  }

  private finishBatch(): Uint8Array {
    this.itemsInWriter = 0;
    return this.writer.finish();
  }

  private async receive(transport: Transport): Promise<void> {
    const { method } = this.carrier;
    let answered = false;
    let inStep = 0;
    try {
      const raw = { ...method, input: EmptySchema, output: EmptySchema };
      for await (const message of (await transport.stream(raw, this.hangUp.signal, undefined, undefined, this.batches())).message) {
        if (this.ended) return;
        answered = true;
        this.silence.refresh();
        this.onAnswers();
        const { answers } = decode(method.output, message) as Message & { answers: Answer[] };
        for (const answer of answers) this.deliver(answer);
        inStep += answers.length;
        if (inStep < answersInStep) continue;
        inStep = 0;
        await this.pacer.turn();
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
    const attempt = this.waiters.take(Number(answer.tag));
    const { error, reading, record, durableIn } = answer;
    if (error !== undefined) {
      attempt?.failed(this.errorFor(error));
    } else if (reading === undefined && record === undefined) {
      attempt?.failed(new Error("the answer is empty"));
    } else {
      attempt?.answered(reading ?? ({ $typeName: attempt.method.output.typeName, record, durableIn } as Message));
    }
  }

  /** An error costs several times what a bet does, and in an overload thousands are alike. */
  private errorFor({ message, code, retryAfter }: ItemError): Error {
    const pushback = String(retryAfter ? durationMs(retryAfter) : 0);
    const last = this.lastError;
    if (last?.rawMessage === message && last.code === (code as number) && last.metadata.get(pushbackHeader) === pushback) return last;
    this.lastError = new ConnectError(message, code as number, { [statusHeader]: String(code), [pushbackHeader]: pushback });
    return this.lastError;
  }
}
