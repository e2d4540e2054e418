import { otherRegion, type Region } from "./cluster.js";
import type { Surroundings } from "./connection.js";
import { type Endpoint, Health } from "./endpoint.js";
import { finalError, HomewardError, InDoubtError, type Key, pushbackMs } from "./errors.js";
import type { Lane } from "./lanes.js";
import type { Router } from "./router.js";

// A failed attempt is repeated after the node's pushback and a random wait, whose range doubles between these bounds.
const minBackoffMs = 10;
const maxBackoffMs = 320;
/** A node answers every request within a few seconds, so an older attempt has been lost. */
const attemptTimeoutMs = 10_000;
/** A hedge that the budget cannot pay for is sent all the same after this many times its usual wait. */
const unpaidHedgeDelay = 4;

/**
 * Keeps hedges to a tenth of the calls while the first node is answering others. There the trouble
 * is a slow shard, and a second copy of each request would turn its stall into an overload.
 */
export class HedgeBudget {
  private static readonly callsPerHedge = 10;
  private static readonly maxCalls = 1000;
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

export interface Plan<Response> {
  attempt(endpoint: Endpoint, timeoutMs: number): Promise<Response>;
  lane: Lane;
  /** Only a write has one. */
  key?: Key;
  /** An attempt can do part of it, and then meet a conflict. */
  mayBeHalfMade: boolean;
  first: Region;
  hedgeAfterMs: number;
  patienceMs: number;
}

/**
 * One request, from its first attempt to its result. It has at most one attempt open in each
 * region, so a slow shard gets at most two copies however long it holds them.
 */
export class Call<Response> {
  readonly result: Promise<Response>;
  private resolve!: (response: Response) => void;
  private reject!: (error: Error) => void;
  private finished = false;

  private readonly open = new Map<Region, Endpoint>();
  private next: Region;
  private attempts = 0;
  private failures = 0;
  private lastFailure?: string;
  private lastSentAt = 0;
  private pushedBackUntil = 0;
  private cancelTimer?: () => void;
  private readonly surroundings: Surroundings;
  private readonly deadline: NodeJS.Timeout;

  constructor(
    private readonly router: Router,
    private readonly hedges: HedgeBudget,
    private readonly plan: Plan<Response>,
  ) {
    this.result = new Promise((resolve, reject) => {
      this.resolve = resolve;
      this.reject = reject;
    });
    this.surroundings = router.surroundings;
    this.next = plan.first;
    this.deadline = setTimeout(() => this.giveUp("unanswered", `no final answer in ${plan.patienceMs} ms`), plan.patienceMs);
    hedges.earn();
    // To send a bet costs about as much as it cost the program to place it, so the program's own pace is enough.
    if (plan.lane === "calls") this.surroundings.pacer.begin(this.advance);
    else this.advance();
  }

  /** Ends the call with no final answer. Attempts that are open run on, so a write is in doubt. */
  giveUp(failure: "unanswered" | "canceled" | "closed", reason: string): void {
    const why = this.lastFailure === undefined ? reason : `${reason}; last error: ${this.lastFailure}`;
    this.fail(this.plan.key ? new InDoubtError(this.plan.key, why) : new HomewardError(failure, why));
  }

  private readonly advance = (): void => {
    const [waitsAt, ...others] = this.open.values();
    if (waitsAt === undefined) this.sendToBetterRegion();
    else if (others.length === 0) this.hedge(waitsAt);
  };

  private sendToBetterRegion(): void {
    const usual = this.router.pick(this.next);
    const other = this.router.pick(otherRegion(this.next));
    if (other !== undefined && (usual === undefined || other.health() < usual.health())) this.send(otherRegion(this.next), other);
    else if (usual !== undefined) this.send(this.next, usual);
    else this.advanceAfter(this.backoffMs()); // Only a witness is known so far.
  }

  private hedge(waitsAt: Endpoint): void {
    const region = this.open.has("north") ? "south" : "north";
    const endpoint = this.router.pick(region);
    const reachable = endpoint !== undefined && endpoint.health() !== Health.Down;
    if (reachable && this.mayHedge(waitsAt)) this.send(region, endpoint);
    else this.advanceAfter(this.plan.hedgeAfterMs / 2);
  }

  private mayHedge(waitsAt: Endpoint): boolean {
    const overdue = this.surroundings.clock.now() - this.lastSentAt >= unpaidHedgeDelay * this.hedgeAfterMs();
    return overdue || this.plan.lane === "stops" || !waitsAt.isAnsweringCalls() || this.hedges.spend();
  }

  /** It allows for the way to the nearest node. From farther than that, the other region may well be quicker. */
  private hedgeAfterMs(): number {
    return this.plan.hedgeAfterMs + this.router.distance.nearestMs;
  }

  private send(region: Region, endpoint: Endpoint): void {
    this.open.set(region, endpoint);
    this.attempts++;
    this.lastSentAt = this.surroundings.clock.now();
    this.cancelAdvance();
    this.cancelTimer = this.surroundings.clock.after(this.hedgeAfterMs(), this.advanceInTurn);
    this.plan.attempt(endpoint, attemptTimeoutMs).then(
      (response) => {
        this.finish();
        this.resolve(response);
      },
      (error) => this.attemptFailed(region, endpoint, error),
    );
  }

  private attemptFailed(region: Region, endpoint: Endpoint, error: Error): void {
    if (this.finished) return;
    const final = finalError(error);
    if (final === undefined) {
      this.open.delete(region);
      this.next = otherRegion(region);
      this.lastFailure = endpoint.failure ?? `${endpoint.url}: ${error.message}`;
      // The other region's failure must not cut short a wait that this one asked for.
      const now = performance.now();
      this.pushedBackUntil = Math.max(this.pushedBackUntil, now + pushbackMs(error));
      this.advanceAfter(this.pushedBackUntil - now + this.backoffMs());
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

  private advanceAfter(ms: number): void {
    this.cancelAdvance();
    const timer = setTimeout(this.advanceInTurn, ms);
    this.cancelTimer = () => clearTimeout(timer);
  }

  private readonly advanceInTurn = (): void => {
    if (this.plan.lane === "stops") this.advance();
    else if (this.plan.lane === "streams") this.surroundings.pacer.goOn(this.advance);
    else this.surroundings.pacer.begin(this.advance);
  };

  private cancelAdvance(): void {
    this.cancelTimer?.();
    this.surroundings.pacer.cancel(this.advance);
  }

  private fail(error: Error): void {
    this.finish();
    this.reject(error);
  }

  private finish(): void {
    this.finished = true;
    this.cancelAdvance();
    clearTimeout(this.deadline);
  }
}
