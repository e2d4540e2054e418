import { createClient } from "@connectrpc/connect";
import type { Cluster } from "./cluster.js";
import { Connection } from "./connection.js";
import { FeedService, type ReadFeedRequest, type ReadFeedResponse } from "./gen/homeward/v1/feed_pb.js";
import { tearDown } from "./session.js";

/** Bounds what is received ahead of a following reader. */
const maxJoinedRecords = 32 << 10;

/** One stream of the feed, at one node. It has a connection of its own, so that bets never queue behind a page. */
export class Visit {
  /** Set once the stream has ended, though a page may still wait. */
  end?: { error?: unknown };
  private readonly connection: Connection;
  private readonly left = new AbortController();
  private readonly hangUp = new AbortController();
  private waiting?: ReadFeedResponse;
  private onRoom = () => {};

  constructor(
    cluster: Cluster,
    readonly url: string,
    request: ReadFeedRequest,
    private readonly onChange: () => void,
  ) {
    this.connection = new Connection(cluster, url);
    void this.receive({ ...request });
  }

  take(): ReadFeedResponse | undefined {
    const page = this.waiting;
    this.waiting = undefined;
    this.onRoom();
    return page;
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
      for await (const page of createClient(FeedService, this.connection.transport).readFeed(request, { signal: this.hangUp.signal })) {
        signal.throwIfAborted();
        if (request.follow && this.waiting !== undefined && join(this.waiting, page)) continue;
        while (this.waiting !== undefined) {
          signal.throwIfAborted();
          await new Promise<void>((resolve) => {
            this.onRoom = resolve;
          });
        }
        this.waiting = page;
        this.onChange();
      }
      signal.throwIfAborted(); // A stream that we cut short must not pass for one that has ended.
      this.end = {};
    } catch (error) {
      this.end = { error };
    }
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
