import { EmptySchema } from "@bufbuild/protobuf/wkt";
import { createAsyncIterable } from "@connectrpc/connect/protocol";
import type { Address } from "./address.js";
import { Connection, type Surroundings } from "./connection.js";
import { decode } from "./decode.js";
import { FeedService, type ReadFeedRequest, type ReadFeedResponse } from "./gen/homeward/v1/feed_pb.js";
import { tearDown } from "./session.js";

/** Bounds what is received ahead of a following reader. */
const maxJoinedRecords = 32 << 10;

/** One stream of the feed, at one node. It has a connection of its own, so that bets never queue behind a page. */
export class Visit {
  /** Set once the stream has ended, though a page may still wait. */
  end?: { error?: unknown };
  readonly url: string;
  private readonly connection: Connection;
  private readonly left = new AbortController();
  private readonly hangUp = new AbortController();
  private waiting?: ReadFeedResponse;
  private onRoom = () => {};
  private bytesRead = 0;

  constructor(
    private readonly surroundings: Surroundings,
    address: Address,
    request: ReadFeedRequest,
    private readonly onChange: () => void,
  ) {
    this.url = address.origin;
    this.connection = new Connection(surroundings, address, "calls");
    void this.receive({ ...request });
  }

  take(): ReadFeedResponse | undefined {
    const page = this.waiting;
    this.waiting = undefined;
    this.onRoom();
    return page;
  }

  /** Whether any byte has come since this was last asked. On a thin link, a page takes longer than a node may be silent. */
  wasHeard(): boolean {
    const before = this.bytesRead;
    this.bytesRead = this.connection.session.bytesRead;
    return this.bytesRead > before;
  }

  leave(): void {
    this.left.abort();
    tearDown(() => this.hangUp.abort());
    this.connection.drop();
    this.onRoom();
  }

  private async receive(request: ReadFeedRequest): Promise<void> {
    const { signal } = this.left;
    try {
      const method = FeedService.method.readFeed;
      const raw = { ...method, output: EmptySchema };
      const pages = await this.connection.transport.stream(raw, this.hangUp.signal, undefined, undefined, createAsyncIterable([request]));
      for await (const page of pages.message) {
        await this.hand(decode(method.output, page), request.follow);
        await this.surroundings.pacer.turn(); // Many more may have come, and the next is decoded as soon as it is asked for.
      }
      signal.throwIfAborted(); // A stream that we cut short must not pass for one that has ended.
      this.end = {};
    } catch (error) {
      this.end = { error };
    }
    this.onChange();
  }

  private async hand(page: ReadFeedResponse, mayJoin: boolean): Promise<void> {
    const { signal } = this.left;
    signal.throwIfAborted();
    if (mayJoin && this.waiting !== undefined && join(this.waiting, page)) return;
    while (this.waiting !== undefined) {
      signal.throwIfAborted();
      await new Promise<void>((resolve) => {
        this.onRoom = resolve;
      });
    }
    this.waiting = page;
    this.onChange();
  }
}

export function sizeOf(page: ReadFeedResponse): number {
  return page.records.length + page.halts.length + page.entries.length + page.books.length;
}

function join(first: ReadFeedResponse, next: ReadFeedResponse): boolean {
  if (sizeOf(first) >= maxJoinedRecords) return false;
  for (const halt of next.halts) halt.afterRecords += first.records.length;
  first.records.push(...next.records);
  first.shards.push(...next.shards);
  first.halts.push(...next.halts);
  first.entries.push(...next.entries);
  first.books.push(...next.books);
  first.cursor = next.cursor;
  return true;
}
