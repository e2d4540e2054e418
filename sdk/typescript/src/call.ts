import type { DescMethodUnary, Message } from "@bufbuild/protobuf";
import type { Agenda } from "./agenda.js";
import type { Attempt } from "./attempt.js";
import { otherRegion, type Region } from "./cluster.js";
import type { Surroundings } from "./connection.js";
import { type Endpoint, Health } from "./endpoint.js";
import { finalError, HomewardError, InDoubtError, type Key, pushbackMs } from "./errors.js";
import type { Item } from "./items.js";
import type { Lane } from "./lanes.js";
import type { Router } from "./router.js";
import { onAbort } from "./signals.js";

// A failed attempt is repeated after the node's pushback and a random wait, whose range doubles between these bounds.
const minBackoffMs = 10;
const maxBackoffMs = 320;

/**
 * Keeps hedges to one call in 32 while the first node is answering others, however long a call has waited. Such a node
 * has a line, and a second copy of each request would double it. Those few show whether the other region is quicker.
 */
export class HedgeBudget {
  private static readonly callsPerHedge = 32;
  private static readonly maxCalls = 100 * HedgeBudget.callsPerHedge;
  private calls = HedgeBudget.maxCalls;

  earn(): void {
    this.calls = Math.min(this.calls + 1, HedgeBudget.maxCalls);
  }

  spend(): boolean {
    if (this.calls < HedgeBudget.callsPerHedge) return false;
    this.calls -= HedgeBudget.callsPerHedge;
    return true;
  }
}

export interface Plan {
  method: DescMethodUnary;
  request: Message | Item;
  lane: Lane;
  /** Only a write has one. */
  key?: Key;
  /** An attempt can do part of it, and then meet a conflict. */
  mayBeHalfMade: boolean;
  first: Region;
  /** The market, or else the funded account, whose shard decides it. Empty if there is no one such. */
  book: string;
  hedgeAfterMs: number;
  patienceMs: number;
  signal?: AbortSignal;
  /** Makes what the caller gets, or throws. That saves a bet a second promise. */
  resultOf(response: object, key: Key | undefined): object;
}

/** What all of a client's calls share. */
export interface Shared {
  router: Router;
  hedges: HedgeBudget;
  /** Those that have no result yet. */
  calls: Agenda<Call>;
}

export const reasons = { closed: "the client was closed", canceled: "the call's signal was aborted" };

/** A call's attempt in one region. */
class Leg implements Attempt {
  constructor(
    private readonly call: Call,
    readonly method: DescMethodUnary,
    readonly request: Message | Item,
    readonly region: Region,
    readonly endpoint: Endpoint,
    readonly sentAt: number,
  ) {}

  answered(response: Message): void {
    this.call.legAnswered(this, response);
  }

  failed(error: Error): void {
    this.call.legFailed(this, error);
  }
}

/**
 * One request, from its first attempt to its result. It has at most one attempt open in each
 * region, so a slow shard gets at most two copies however long it holds them.
 */
export class Call {
  private finished = false;

  private north?: Leg;
  private south?: Leg;
  private next: Region;
  private attempts = 0;
  private failures = 0;
  private lastFailure?: string;
  private pushedBackUntil = 0;
  /** By the real time. */
  private readonly deadline: number;
  /** By the client's clock. */
  private advanceAt = Number.POSITIVE_INFINITY;
  /** What it has given the pacer. */
  private step?: () => void;
  private readonly surroundings: Surroundings;
  private readonly router: Router;
  private readonly ticket: number;
  private readonly unlisten?: () => void;

  constructor(
    private readonly shared: Shared,
    private readonly plan: Plan,
    private readonly resolve: (result: object) => void,
    private readonly reject: (error: Error) => void,
  ) {
    this.router = shared.router;
    this.surroundings = shared.router.surroundings;
    this.next = plan.first;
    this.deadline = performance.now() + plan.patienceMs;
    this.unlisten = plan.signal && onAbort(plan.signal, () => this.giveUp("canceled", reasons.canceled));
    this.ticket = shared.calls.put(this);
    shared.hedges.earn();
    this.advanceInTurn();
  }

  /** Ends the call with no final answer. Attempts that are open run on, so a write is in doubt. */
  giveUp(failure: "unanswered" | "canceled" | "closed", reason: string): void {
    const why = this.lastFailure === undefined ? reason : `${reason}; last error: ${this.lastFailure}`;
    this.fail(this.plan.key ? new InDoubtError(this.plan.key, why) : new HomewardError(failure, why));
  }

  private advance(): void {
    const { north, south } = this;
    const now = this.surroundings.clock.now();
    if (north === undefined && south === undefined) this.sendToBetterRegion(now);
    else if (north !== undefined && south === undefined) this.hedge(north, "south", now);
    else if (south !== undefined && north === undefined) this.hedge(south, "north", now);
    else this.awaitOnlyDeadline();
  }

  private sendToBetterRegion(now: number): void {
    const usual = this.router.pick(this.next, this.plan.book, now);
    const health = usual?.health(now) ?? Number.POSITIVE_INFINITY;
    const other = health === Health.Ready ? undefined : this.router.pick(otherRegion(this.next), this.plan.book, now);
    if (other !== undefined && other.health(now) < health) this.send(otherRegion(this.next), other, now);
    else if (usual !== undefined) this.send(this.next, usual, now);
    else this.advanceAfter(this.backoffMs(), now); // Only a witness is known so far.
  }

  private hedge(first: Leg, region: Region, now: number): void {
    const endpoint = this.router.pick(region, this.plan.book, now);
    const reachable = endpoint !== undefined && endpoint.health(now) !== Health.Down;
    if (reachable && this.mayHedge(first.endpoint)) this.send(region, endpoint, now);
    else this.advanceAfter(Math.max(now - first.sentAt, this.plan.hedgeAfterMs) / 2, now);
  }

  private mayHedge(waitsAt: Endpoint): boolean {
    return this.plan.lane === "stops" || !waitsAt.isAnsweringCalls() || this.shared.hedges.spend();
  }

  /** It allows for the way to the nearest node. From farther than that, the other region may well be quicker. */
  private hedgeAfterMs(): number {
    return this.plan.hedgeAfterMs + this.router.distance.nearestMs;
  }

  private send(region: Region, endpoint: Endpoint, now: number): void {
    const { lane, method, request } = this.plan;
    const leg = new Leg(this, method, request, region, endpoint, now);
    this[region] = leg;
    this.attempts++;
    this.advanceAfter(this.hedgeAfterMs(), now);
    endpoint.send(lane, leg, now);
  }

  legAnswered({ region, endpoint, sentAt }: Leg, response: Message): void {
    const now = this.surroundings.clock.now();
    endpoint.noteAnswer(sentAt, now);
    if (this.finished) return;
    const other = this[otherRegion(region)];
    if (other !== undefined && other.sentAt < sentAt && now - sentAt < this.hedgeAfterMs()) other.endpoint.noteBeaten();
    this.finish();
    try {
      this.resolve(this.plan.resultOf(response, this.plan.key));
    } catch (error) {
      this.reject(error as Error);
    }
  }

  legFailed({ region, endpoint }: Leg, error: Error): void {
    if (this.finished) return;
    const final = finalError(error);
    if (final === undefined) {
      this[region] = undefined;
      this.next = otherRegion(region);
      this.lastFailure = endpoint.failure ?? `${endpoint.url}: ${error.message}`;
      // The other region's failure must not cut short a wait that this one asked for.
      const now = this.surroundings.clock.now();
      this.cancelStep();
      this.pushedBackUntil = Math.max(this.pushedBackUntil, now + pushbackMs(error));
      this.advanceAfter(this.pushedBackUntil - now + this.backoffMs(), now);
    } else if (this.plan.key && this.attempts > 1 && this.speaksForOneAttempt(final)) {
      this.fail(new InDoubtError(this.plan.key, final.message));
    } else {
      this.fail(final);
    }
  }

  /** Another may have got in at a node that still took the token, or have been recorded in some shards before it met a conflict. */
  private speaksForOneAttempt({ failure }: HomewardError): boolean {
    return failure === "denied" || (failure === "conflict" && this.plan.mayBeHalfMade);
  }

  private backoffMs(): number {
    const limit = Math.min(minBackoffMs * 2 ** this.failures++, maxBackoffMs);
    return (limit * (1 + Math.random())) / 2;
  }

  private advanceAfter(ms: number, now: number): void {
    this.advanceAt = now + ms;
    this.setAlarm(ms);
  }

  private setAlarm(ms: number): void {
    this.shared.calls.setAlarm(this.ticket, Math.min(performance.now() + ms, this.deadline));
  }

  onAlarm(): void {
    const leftMs = this.advanceAt - this.surroundings.clock.now();
    if (performance.now() >= this.deadline) this.giveUp("unanswered", `no final answer in ${this.plan.patienceMs} ms`);
    else if (leftMs >= 1) this.setAlarm(leftMs);
    else this.advanceInTurn();
  }

  /** To send an item costs less than it cost the program to make it, so only a call of its own needs the pacer. */
  private advanceInTurn(): void {
    if (this.plan.lane === "stops" || "carrier" in this.plan.request) {
      this.advance();
      return;
    }
    this.awaitOnlyDeadline();
    this.step ??= () => this.advance();
    this.surroundings.pacer.begin(this.step);
  }

  private awaitOnlyDeadline(): void {
    this.advanceAfter(Number.POSITIVE_INFINITY, 0);
  }

  private cancelStep(): void {
    if (this.step !== undefined) this.surroundings.pacer.cancel(this.step);
  }

  private fail(error: Error): void {
    this.finish();
    this.reject(error);
  }

  private finish(): void {
    this.finished = true;
    this.cancelStep();
    this.unlisten?.();
    this.shared.calls.take(this.ticket);
  }
}
