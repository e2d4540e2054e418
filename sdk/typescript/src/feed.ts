import { setTimeout as sleep } from "node:timers/promises";
import { toBinary } from "@bufbuild/protobuf";
import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { type Cluster, otherRegion, type Region } from "./cluster.js";
import { Connection } from "./connection.js";
import type { Endpoint } from "./endpoint.js";
import { finalError, HomewardError, pushbackMs } from "./errors.js";
import { FeedService, type ReadFeedRequest, ReadFeedRequestSchema, type ReadFeedResponse } from "./gen/homeward/v1/feed_pb.js";
import type { Router } from "./router.js";

/** How long a node may send nothing, although it sends twice a second. */
const silenceMs = 3000;
/** Between one node's failure and the next node's turn. */
const pauseMs = 100;
/** Just under what a node accepts. A cursor and an end pass it only with over a thousand shards. */
const maxRequestBytes = 63 << 10;

export interface FeedPlan {
  cluster: Cluster;
  router: Router;
  first: Region;
  patienceMs: number;
  /** Its reason is what the reader throws. */
  stop: AbortSignal;
}

/** Goes from node to node, each time after the last cursor that it yielded, and towards the end that it was first given. */
export async function* readFeed(plan: FeedPlan, start: ReadFeedRequest): AsyncGenerator<ReadFeedResponse> {
  const request = { ...start };
  let movedAt = performance.now();
  for (let turn = 0; ; turn++) {
    if (toBinary(ReadFeedRequestSchema, request).length > maxRequestBytes) request.end = "";
    const url = nodeFor(plan, turn);
    try {
      for await (const page of readAt(plan, url, { ...request })) {
        const moved = page.cursor !== request.after;
        request.after = page.cursor;
        request.end = page.end || request.end;
        yield page;
        if (moved) movedAt = performance.now();
      }
      return;
    } catch (error) {
      plan.stop.throwIfAborted();
      const { code, rawMessage } = ConnectError.from(error);
      const final = code === Code.FailedPrecondition ? new HomewardError("cursor-refused", rawMessage) : finalError(error);
      if (final !== undefined) throw final;
      if (!request.follow && performance.now() - movedAt > plan.patienceMs) {
        throw new HomewardError("unanswered", `no node has got any further for ${plan.patienceMs} ms; ${url}: ${rawMessage}`);
      }
      await sleep(pauseMs + pushbackMs(error), undefined, { signal: plan.stop }).catch(() => plan.stop.throwIfAborted());
    }
  }
}

/** Reads on a connection of its own, so that bets never queue behind a page. */
async function* readAt({ cluster, stop }: FeedPlan, url: string, request: ReadFeedRequest): AsyncGenerator<ReadFeedResponse> {
  stop.throwIfAborted();
  const connection = new Connection(cluster, url);
  const hangUp = new AbortController();
  const onStop = () => hangUp.abort();
  const awaitPage = () => setTimeout(() => hangUp.abort(new ConnectError(`silent for ${silenceMs} ms`, Code.Unavailable)), silenceMs);
  stop.addEventListener("abort", onStop);
  let silence = awaitPage();
  try {
    for await (const page of createClient(FeedService, connection.transport).readFeed(request, { signal: hangUp.signal })) {
      clearTimeout(silence); // The time that the caller takes is not the node's.
      yield page;
      silence = awaitPage();
    }
    hangUp.signal.throwIfAborted(); // A stream that we cut short must not pass for one that has ended.
  } finally {
    clearTimeout(silence);
    stop.removeEventListener("abort", onStop);
    connection.drop();
  }
}

/**
 * Alternates between the regions, so that a dead one costs one time-out. After both it tries a
 * witness, which stores no feed but can reach every owner while the regions are cut apart.
 */
function nodeFor({ router, first }: FeedPlan, turn: number): string {
  const sites = [router.at(first), router.at(otherRegion(first)), router.at("witness")].filter((nodes) => nodes.length > 0);
  const nodes = sites[turn % sites.length] as Endpoint[]; // The nodes that the caller gave are never forgotten.
  return (nodes[Math.floor(turn / sites.length) % nodes.length] as Endpoint).url;
}
