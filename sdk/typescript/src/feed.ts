import { setTimeout as sleep } from "node:timers/promises";
import { toBinary } from "@bufbuild/protobuf";
import { durationFromMs, durationMs } from "@bufbuild/protobuf/wkt";
import { Code, ConnectError } from "@connectrpc/connect";
import type { Address } from "./address.js";
import { otherRegion, type Region } from "./cluster.js";
import { type Endpoint, Health } from "./endpoint.js";
import { finalError, HomewardError, pushbackMs } from "./errors.js";
import { type ReadFeedRequest, ReadFeedRequestSchema, type ReadFeedResponse } from "./gen/homeward/v1/feed_pb.js";
import type { Router } from "./router.js";
import { sizeOf, Visit } from "./visit.js";

/** How often a sound node sends to a following reader. */
const beatMs = 50;
/** How long any node may send nothing. */
const silenceMs = 3000;
const listenEveryMs = 250;
/** Between one node's failure and the next node's turn. */
const pauseMs = 100;
/** How long a second node may be silent, before a third is tried in its place. */
const hedgeLastsMs = 1000;
/** A following reader goes back to its own region after this long. An error is likelier than a silence to come again. */
const awayMs = { afterSilence: 5000, afterError: 60_000 };
/** How often a following reader is given a page that has only a cursor. */
const emptyPageEveryMs = 400;
/** Just under what a node accepts. A cursor and an end pass it only with over a thousand shards. */
const maxRequestBytes = 63 << 10;

export interface FeedPlan {
  router: Router;
  region?: Region;
  patienceMs: number;
  hedgeAfterMs: number;
  /** Its reason is what the reader throws. */
  stop: AbortSignal;
}

/** Goes from node to node, each time after the last cursor that it yielded, and towards the end that it was first given. */
export async function* readFeed(plan: FeedPlan, start: ReadFeedRequest): AsyncGenerator<ReadFeedResponse> {
  const request = { ...start, linger: start.linger ?? durationFromMs(0) };
  const tour = new Tour(plan, request, plan.hedgeAfterMs + beatMs + 2 * durationMs(request.linger));
  let yieldedAt = Number.NEGATIVE_INFINITY;
  try {
    for (let page = await tour.next(); page !== undefined; page = await tour.next()) {
      const heartbeat = request.follow && sizeOf(page) === 0;
      if (heartbeat && performance.now() - yieldedAt < emptyPageEveryMs) continue;
      const moved = page.cursor !== request.after;
      request.after = page.cursor;
      request.end = page.end || request.end;
      yieldedAt = performance.now();
      yield page;
      if (moved) tour.movedAt = performance.now();
    }
  } finally {
    tour.close();
  }
}

/** One reader's way from node to node. */
class Tour {
  /** When the cursor last moved. */
  movedAt = performance.now();
  private readonly home: Region;
  private current: Visit;
  private turns = 0;
  private hedges = 0;
  /** Twice the longest recent wait for a page. On a thin link, to hedge sooner would only thin it more. */
  private slackMs = 0;
  private returnAt = Number.POSITIVE_INFINITY;
  private wake = () => {};

  constructor(
    private readonly plan: FeedPlan,
    private readonly request: ReadFeedRequest,
    private readonly hedgeAfterMs: number,
  ) {
    this.home = plan.region ?? "north";
    if (request.fromNow && request.after === "") this.slackMs = hedgeLastsMs; // The first page waits for a word from every owner.
    this.current = this.visit(this.nextNode());
    plan.stop.addEventListener("abort", () => this.close());
  }

  /** Returns the page that follows the request's cursor, or nothing at the end. */
  async next(): Promise<ReadFeedResponse | undefined> {
    const { stop } = this.plan;
    stop.throwIfAborted();
    this.goHomeIfDue();
    for (;;) {
      try {
        return await this.awaitPage();
      } catch (error) {
        this.current.leave();
        this.requireWorthAnotherTry(error);
        this.returnAt = performance.now() + awayMs.afterError;
        await sleep(pauseMs + pushbackMs(error), undefined, { signal: stop }).catch(() => stop.throwIfAborted());
        this.current = this.visit(this.nextNode());
      }
    }
  }

  close(): void {
    this.current.leave();
    this.wake();
  }

  /** If a page is late it asks the other region too, and stays with whichever gives it first. To a follower, a moment is late. */
  private async awaitPage(): Promise<ReadFeedResponse | undefined> {
    const { distance, surroundings } = this.plan.router;
    const began = surroundings.clock.now();
    const longestMs = distance.orFirstPage(silenceMs);
    let hedgeAt = Math.max(this.request.follow ? this.hedgeAfterMs + distance.nearestMs : 2 * longestMs, this.slackMs);
    let heardAt = 0;
    let rival: Visit | undefined;
    try {
      for (;;) {
        this.plan.stop.throwIfAborted();
        const page = this.current.take();
        if (page !== undefined) return page;
        if (this.current.end?.error !== undefined) throw this.current.end.error;
        if (this.current.end !== undefined) return undefined;
        const rivals = rival?.take();
        if (rival !== undefined && rivals !== undefined) {
          [this.current, rival] = [rival, this.current];
          this.returnAt = performance.now() + awayMs.afterSilence;
          return rivals;
        }
        const waited = surroundings.clock.now() - began;
        if (this.current.wasHeard()) heardAt = waited;
        if (waited - heardAt >= longestMs) throw new ConnectError(`silent for ${Math.round(longestMs)} ms`, Code.Unavailable);
        if (waited >= hedgeAt) {
          if (!rival?.wasHeard()) {
            rival?.leave();
            rival = this.visit(this.nodeIn(this.isHome() ? otherRegion(this.home) : this.home, this.hedges++));
          }
          hedgeAt = waited + distance.orFirstPage(hedgeLastsMs);
        }
        await this.awaitChange(Math.min(hedgeAt - waited, listenEveryMs));
      }
    } finally {
      rival?.leave();
      this.slackMs = Math.max(2 * (surroundings.clock.now() - began), (this.slackMs * 7) / 8);
    }
  }

  private awaitChange(limitMs: number): Promise<void> {
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, limitMs);
      this.wake = () => {
        clearTimeout(timer);
        resolve();
      };
    });
  }

  private requireWorthAnotherTry(error: unknown): void {
    const { stop, patienceMs } = this.plan;
    stop.throwIfAborted();
    const { code, rawMessage, metadata } = ConnectError.from(error);
    if (code === Code.FailedPrecondition) {
      throw new HomewardError(metadata.has("homeward-needs") ? "invalid" : "cursor-refused", rawMessage);
    }
    const final = finalError(error);
    if (final !== undefined) throw final;
    if (!this.request.follow && performance.now() - this.movedAt > patienceMs) {
      throw new HomewardError("unanswered", `no node has got any further for ${patienceMs} ms; ${this.current.url}: ${rawMessage}`);
    }
  }

  private goHomeIfDue(): void {
    if (!this.request.follow || this.plan.region === undefined) return;
    if (performance.now() < this.returnAt || this.isHome()) return;
    const node = this.plan.router.pick(this.home);
    if (node?.health() !== Health.Ready) return;
    this.current.leave();
    this.current = this.visit(node.address);
  }

  private isHome(): boolean {
    return this.plan.router.at(this.home).some((node) => node.url === this.current.url);
  }

  private visit(address: Address): Visit {
    if (toBinary(ReadFeedRequestSchema, this.request).length > maxRequestBytes) this.request.end = "";
    return new Visit(this.plan.router.surroundings, address, this.request, () => this.wake());
  }

  /**
   * Alternates between the regions, so that a dead one costs one time-out. After both it tries a
   * witness, which stores no feed but can reach every owner while the regions are cut apart.
   */
  private nextNode(): Address {
    const sites = ([this.home, otherRegion(this.home), "witness"] as const).filter((site) => this.plan.router.at(site).length > 0);
    const turn = this.turns++;
    // A node is forgotten only on the word of another, so there is a site.
    return this.nodeIn(sites[turn % sites.length] as Region | "witness", Math.floor(turn / sites.length));
  }

  private nodeIn(site: Region | "witness", round: number): Address {
    const there = this.plan.router.at(site);
    return there.length > 0 ? (there[round % there.length] as Endpoint).address : this.nextNode();
  }
}
