import { randomUUID } from "node:crypto";
import { type DescMessage, type DescMethodUnary, isMessage, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";
import { MethodOptions_IdempotencyLevel } from "@bufbuild/protobuf/wkt";
import { Agenda, longestTimerMs } from "./agenda.js";
import { Call, HedgeBudget, type Plan, reasons, type Shared } from "./call.js";
import { Clock } from "./clock.js";
import { type Cluster, otherRegion, type Region, validated } from "./cluster.js";
import { HomewardError, InDoubtError, type Key } from "./errors.js";
import { readFeed } from "./feed.js";
import {
  AccountService,
  type DepositRequestSchema,
  type ReadAccountRequestSchema,
  type ReadAccountResponse,
  SetAccountLimitRequestSchema,
  SetAccountStatusRequestSchema,
  type WithdrawRequestSchema,
} from "./gen/homeward/v1/account_pb.js";
import { BetService, CancelBetRequestSchema, PlaceBetRequestSchema, type ReleaseBetRequestSchema } from "./gen/homeward/v1/bet_pb.js";
import { ClusterService, type GetStatusResponse } from "./gen/homeward/v1/cluster_pb.js";
import type { Entry } from "./gen/homeward/v1/entry_pb.js";
import { ReadFeedRequestSchema, type ReadFeedResponse } from "./gen/homeward/v1/feed_pb.js";
import { HaltRequestSchema } from "./gen/homeward/v1/halt_pb.js";
import {
  AmendMarketRequestSchema,
  CreateMarketsRequestSchema,
  MarketService,
  type PayOutRequestSchema,
  type ReversePayoutRequestSchema,
} from "./gen/homeward/v1/market_pb.js";
import { type Record, RecordKind } from "./gen/homeward/v1/record_pb.js";
import { itemOf } from "./items.js";
import { onlyReads, resolvers, writeOf } from "./kinds.js";
import { laneOf } from "./lanes.js";
import { Pacer } from "./pacer.js";
import { hasNewFields, tooOld, usesNewFields } from "./protocol.js";
import { Router } from "./router.js";
import { onAbort } from "./signals.js";
import { asRead, fieldsOf, requireExact, requireKnownFields, snapshot } from "./snapshot.js";

/** How many suspensions and other stops may be in flight beyond `maxInFlight`. */
const stopsBeyondBusy = 10_000;

interface Timing {
  /** How long a request is tried. Default 30 s. */
  patienceMs?: number;
  /** How long a region may be silent before the other is tried too, beyond the round trip to the nearest node. Default 120 ms. */
  hedgeAfterMs?: number;
}

export interface Options extends Timing {
  /** Where this program runs, and so where its requests enter. By default each enters at its market's or its funded account's home. */
  region?: Region;
  /** Bounds the calls that have no result yet. Beyond it a call fails at once, as `busy`, but for 10,000 stops. Default 50,000. */
  maxInFlight?: number;
}

export interface CallOptions extends Timing {
  /** Stops the call. A write that was sent is then in doubt. */
  signal?: AbortSignal;
}

/** A decision, and the two or more sites that have synced it. */
export interface Receipt {
  record: Record;
  durableIn: string[];
}

/** A line of a funded account's statement, and the two or more sites that have synced it. */
export interface EntryReceipt {
  entry: Entry;
  durableIn: string[];
}

/** Talks to one cluster. It is meant to live as long as the program, and keeps the program alive until `close`. */
export class Homeward {
  private readonly options: Required<Omit<Options, "region">> & Pick<Options, "region">;
  private readonly router: Router;
  private readonly shared: Shared;
  private readonly closing = new AbortController();
  private mayUseNewFields = false;

  /** Does not wait for any node. */
  constructor(cluster: Cluster, { region, patienceMs = 30_000, hedgeAfterMs = 120, maxInFlight = 50_000 }: Options = {}) {
    if (region !== undefined && region !== "north" && region !== "south")
      throw new TypeError(`unknown region "${region}": use north or south`);
    for (const [name, value] of Object.entries({ patienceMs, hedgeAfterMs, maxInFlight })) requireInRange(name, value);
    this.options = { region, patienceMs, hedgeAfterMs, maxInFlight };
    this.router = new Router({ cluster: validated(cluster), clock: new Clock(), pacer: new Pacer() }, hedgeAfterMs);
    this.shared = { router: this.router, hedges: new HedgeBudget(), calls: new Agenda() };
  }

  /**
   * Returns the record of the bet's key: accepted, rejected, or aborted if a resolve got there first.
   *
   * A bet with no request id is given one. To learn its fate after a crash of your own, store an id before you send it.
   *
   * @throws {InDoubtError} if it has no final answer in time.
   */
  placeBet(bet: MessageInitShape<typeof PlaceBetRequestSchema>, options?: CallOptions): Promise<Receipt> {
    try {
      const request = withRequestId(PlaceBetRequestSchema, bet);
      return this.start(this.plan(BetService.method.placeBet, request, keyOf(request), receipt, options)) as Promise<Receipt>;
    } catch (error) {
      return Promise.reject(error);
    }
  }

  /**
   * Puts a customer's wish to withdraw a bet in the market's order. It moves no money. If the bet has yet to arrive, its key is aborted.
   * A cancel with no request id is given one.
   */
  async cancelBet(cancel: MessageInitShape<typeof CancelBetRequestSchema>, options?: CallOptions): Promise<Receipt> {
    const request = withRequestId(CancelBetRequestSchema, cancel);
    return receipt(await this.write(BetService.method.cancelBet, request, options), keyOf(request, RecordKind.CANCEL));
  }

  /**
   * Gives back an amount of a bet's liability, or without one all that is left. It needs the role settling.
   * The request id is required: a program that repeats its work after a crash must repeat the id too.
   */
  async releaseBet(release: MessageInitShape<typeof ReleaseBetRequestSchema>, options?: CallOptions): Promise<Receipt> {
    return receipt(await this.write(BetService.method.releaseBet, release, options), keyOf(release, RecordKind.RELEASE));
  }

  /** Pays winnings or commission from a market's escrow. Like a release, it needs the role settling and a request id. */
  async payOut(payout: MessageInitShape<typeof PayOutRequestSchema>, options?: CallOptions): Promise<Receipt> {
    return receipt(await this.write(MarketService.method.payOut, payout, options), keyOf(payout, RecordKind.PAYOUT));
  }

  /** Returns a payout to the escrow, once. What a funded account has spent becomes its debt. It needs the role settling and a request id. */
  async reversePayout(reversal: MessageInitShape<typeof ReversePayoutRequestSchema>, options?: CallOptions): Promise<Receipt> {
    return receipt(await this.write(MarketService.method.reversePayout, reversal, options), keyOf(reversal, RecordKind.REVERSAL));
  }

  /** Changes a market's rules, if it is at `marketVersion`. An amendment with no request id is given one. */
  async amendMarket(amendment: MessageInitShape<typeof AmendMarketRequestSchema>, options?: CallOptions): Promise<Receipt> {
    const request = withRequestId(AmendMarketRequestSchema, amendment);
    return receipt(await this.write(MarketService.method.amendMarket, request, options), keyOf(request, RecordKind.CHANGE));
  }

  /** Ends doubt about any market's key. Returns its record, or else aborts it, so that a request still on its way cannot get in. */
  async resolveBet(key: Key, options?: CallOptions): Promise<Receipt> {
    const kind = kindOf(key);
    const resolver = resolvers.get(kind);
    if (resolver !== undefined) return receipt(await this.write(resolver, keyOf(key), options), key);
    if (kind !== RecordKind.BET && kind !== RecordKind.UNSPECIFIED) {
      throw new HomewardError("invalid", `the ${typeof key.kind} ${key.kind} is not the RecordKind of a market's key`);
    }
    return receipt(await this.write(BetService.method.resolveBet, keyOf(key), options), key);
  }

  /** Returns a key's record, or fails as `not-found`, which is never final. */
  async getBet(key: Key, options?: CallOptions): Promise<Record> {
    const { record } = await this.read(BetService.method.getBet, keyOf(key, kindOf(key)), options);
    if (record === undefined) throw new HomewardError("unanswered", "the answer has no record");
    return record;
  }

  /** Is `getBet` for a bet or a payout, with how much of that has not been released or reversed. The market's owner answers. */
  async getRemaining(key: Key, options?: CallOptions): Promise<{ record: Record; remaining: bigint }> {
    const lookup = { ...keyOf(key, kindOf(key)), withRemaining: true };
    const { record, remaining } = await this.read(BetService.method.getBet, lookup, options);
    if (record === undefined) throw new HomewardError("unanswered", "the answer has no record");
    return { record, remaining };
  }

  /** Adds to a funded account, and opens it if need be. It needs the role cashier, and a request id. A rejection is no error. */
  async deposit(deposit: MessageInitShape<typeof DepositRequestSchema>, options?: CallOptions): Promise<EntryReceipt> {
    return entryReceipt(await this.write(AccountService.method.deposit, deposit, options), deposit);
  }

  /** Takes from a funded account. A rejection is no error, so hand the money over only if the entry's outcome is accepted. */
  async withdraw(withdrawal: MessageInitShape<typeof WithdrawRequestSchema>, options?: CallOptions): Promise<EntryReceipt> {
    return entryReceipt(await this.write(AccountService.method.withdraw, withdrawal, options), withdrawal);
  }

  /** Excludes, freezes or reopens a funded account. A reopen needs `accountVersion`. A change with no request id is given one. */
  async setAccountStatus(change: MessageInitShape<typeof SetAccountStatusRequestSchema>, options?: CallOptions): Promise<EntryReceipt> {
    const request = withRequestId(SetAccountStatusRequestSchema, change);
    return entryReceipt(await this.write(AccountService.method.setAccountStatus, request, options), request);
  }

  /** Sets a funded account's limit, or with no `amount` lifts it. A rise waits for a cooling-off. A change with no request id is given one. */
  async setAccountLimit(change: MessageInitShape<typeof SetAccountLimitRequestSchema>, options?: CallOptions): Promise<EntryReceipt> {
    const request = withRequestId(SetAccountLimitRequestSchema, change);
    return entryReceipt(await this.write(AccountService.method.setAccountLimit, request, options), request);
  }

  /** Is `resolveBet` for the key of a deposit, a withdrawal, or a change of an account's status or limit. */
  async resolveEntry(key: Omit<Key, "market"> & Partial<Key>, options?: CallOptions): Promise<EntryReceipt> {
    if (key.market) throw new HomewardError("invalid", "an entry's key has no market: use resolveBet");
    const { account, requestId } = key;
    return entryReceipt(await this.write(AccountService.method.resolveEntry, { account, requestId }, options), key);
  }

  /** Returns a funded account and one page of its statement, or fails as `not-found`. */
  readAccount(read: MessageInitShape<typeof ReadAccountRequestSchema>, options?: CallOptions): Promise<ReadAccountResponse> {
    return this.read(AccountService.method.readAccount, read, options);
  }

  /**
   * Calls any method that records something and is safe to repeat, such as `MarketService.method.setMarketStatus`.
   *
   * @throws {InDoubtError} if it has no final answer in time.
   */
  write<I extends DescMessage, O extends DescMessage>(method: DescMethodUnary<I, O>, init: MessageInitShape<I>, options?: CallOptions) {
    const write = writeOf(method);
    const request = write?.drawsId ? withRequestId(method.input, init) : init;
    return this.call(method, request, keyOf(request, write?.kind), options);
  }

  /** Calls any method that changes nothing, such as `MarketService.method.readMarket`. It is never in doubt. */
  read<I extends DescMessage, O extends DescMessage>(method: DescMethodUnary<I, O>, request: MessageInitShape<I>, options?: CallOptions) {
    if (!onlyReads(method)) return this.write(method, request, options);
    return this.call(method, asRead(method.input, request), undefined, options);
  }

  /**
   * Yields every released record once, and each market's in order of position, whichever nodes fail meanwhile.
   * With `follow` it waits out any outage. Otherwise it ends with the records that were acknowledged before the call.
   *
   * For exactly once across a crash of your own, save each page's cursor in the same transaction as whatever its records cause.
   */
  async *readFeed(
    request: MessageInitShape<typeof ReadFeedRequestSchema> = {},
    { signal, patienceMs = this.options.patienceMs }: Omit<CallOptions, "hedgeAfterMs"> = {},
  ): AsyncGenerator<ReadFeedResponse> {
    this.requireOpen(signal);
    requireExact(ReadFeedRequestSchema, request);
    const stop = new AbortController();
    const unlisten = [
      onAbort(signal, () => stop.abort(stopped("canceled"))),
      onAbort(this.closing.signal, () => stop.abort(stopped("closed"))),
    ];
    try {
      const { region, hedgeAfterMs } = this.options;
      const plan = { router: this.router, region, patienceMs, hedgeAfterMs, stop: stop.signal };
      yield* readFeed(plan, snapshot(ReadFeedRequestSchema, request));
    } finally {
      for (const end of unlisten) end();
    }
  }

  /** Drops the connections, and ends every call that has no result yet: a write ends in doubt. */
  close(): void {
    this.closing.abort();
    for (const call of this.shared.calls.takeAll()) call.giveUp("closed", reasons.closed);
    this.shared.calls.stop();
    this.router.close();
    this.router.surroundings.clock.stop();
  }

  /** It is not async, for the reason that an `Attempt` is no promise. */
  private call<I extends DescMessage, O extends DescMessage>(
    method: DescMethodUnary<I, O>,
    init: MessageInitShape<I>,
    key: Key | undefined,
    options?: CallOptions,
  ): Promise<MessageShape<O>> {
    try {
      const plan = this.plan(method, init, key, asItIs, options);
      const heldBack = !this.mayUseNewFields && isMessage(plan.request) && usesNewFields(plan.request);
      return (heldBack ? this.startOnceUpgraded(plan) : this.start(plan)) as Promise<MessageShape<O>>;
    } catch (error) {
      return Promise.reject(error);
    }
  }

  private plan<I extends DescMessage>(
    method: DescMethodUnary<I>,
    init: MessageInitShape<I>,
    key: Key | undefined,
    resultOf: Plan["resultOf"],
    { signal, patienceMs = this.options.patienceMs, hedgeAfterMs = this.options.hedgeAfterMs }: CallOptions = {},
  ): Plan {
    requireInRange("patienceMs", patienceMs);
    requireInRange("hedgeAfterMs", hedgeAfterMs);
    if (method.idempotency === MethodOptions_IdempotencyLevel.IDEMPOTENCY_UNKNOWN) {
      throw new HomewardError("invalid", `${method.name} is not safe to repeat: call it at one node, with a stock client`);
    }
    this.requireOpen(signal);
    requireExact(method.input, init, key?.kind ?? RecordKind.BET);
    const request = itemOf(method, init) ?? snapshot(method.input, init);
    const mayBeHalfMade =
      isMessage(request, HaltRequestSchema) || (isMessage(request, CreateMarketsRequestSchema) && request.markets.length > 1);
    const about = key ?? keyOf(init);
    const first = this.options.region ?? homeOf(about);
    const book = String(about.market || about.account);
    return { method, request, lane: laneOf(request), key, mayBeHalfMade, first, book, hedgeAfterMs, patienceMs, signal, resultOf };
  }

  /** The question takes the call's lane, so that a stop stays one. A node that is cut off may be behind, so it takes two to refuse. */
  private async startOnceUpgraded(plan: Plan): Promise<object> {
    const deadline = performance.now() + plan.patienceMs;
    const timeLeft = () => ({ signal: plan.signal, patienceMs: Math.max(1, deadline - performance.now()) });
    const ask = (first: Region) => {
      const question = this.plan(ClusterService.method.getStatus, {}, undefined, asItIs, timeLeft());
      return this.start({ ...question, first, lane: plan.lane, hedgeAfterMs: plan.hedgeAfterMs }) as Promise<GetStatusResponse>;
    };
    let status = await ask(plan.first);
    if (!hasNewFields(status)) status = await ask(otherRegion(plan.first));
    if (!hasNewFields(status)) throw tooOld(status);
    this.mayUseNewFields = true;
    this.requireOpen(plan.signal);
    return this.start({ ...plan, ...timeLeft() });
  }

  private start(plan: Plan): Promise<object> {
    if (this.shared.calls.size >= this.options.maxInFlight + (plan.lane === "stops" ? stopsBeyondBusy : 0)) {
      throw new HomewardError("busy", "too many calls in flight: wait for some to finish");
    }
    return new Promise((resolve, reject) => new Call(this.shared, plan, resolve, reject));
  }

  private requireOpen(signal: AbortSignal | undefined): void {
    if (this.closing.signal.aborted) throw stopped("closed");
    if (signal?.aborted) throw stopped("canceled");
  }
}

function asItIs(response: object): object {
  return response;
}

function stopped(failure: keyof typeof reasons): HomewardError {
  return new HomewardError(failure, reasons[failure]);
}

/** A null is an id that went missing, and is left to be refused. */
function withRequestId<Request extends object>(schema: DescMessage, request: Request): Request {
  const { requestId = "" } = request as Partial<Key>;
  return requestId === "" ? { ...fieldsOf(schema, request), requestId: randomUUID() } : request;
}

function keyOf(request: object, kind = RecordKind.BET): Key {
  const { market = "", account = "", requestId = "" } = request as Partial<Key>;
  return kind === RecordKind.BET ? { market, account, requestId } : { market, account, requestId, kind };
}

/** A key with no kind is a bet's, so a field that no bet has may be its kind misspelt, or show that it is another's. */
function kindOf(key: Key): RecordKind {
  if (key.kind !== undefined) return key.kind;
  requireKnownFields(PlaceBetRequestSchema, key);
  return RecordKind.BET;
}

/** Where a request is answered soonest. A funded bet is debited before it is placed, so that is where its account lives. */
function homeOf({ market, account, kind = RecordKind.BET }: Key): Region {
  const startsAtAccount = (kind === RecordKind.BET || kind === RecordKind.ENTRY) && /^(north|south)\./.test(account);
  return /^south\./.test(startsAtAccount ? account : market) ? "south" : "north";
}

function entryReceipt({ entry, durableIn }: Partial<EntryReceipt>, request: object): EntryReceipt {
  if (entry === undefined) throw new InDoubtError(keyOf(request, RecordKind.ENTRY), "the answer has no entry");
  return { entry, durableIn: durableIn ?? [] };
}

function receipt({ record, durableIn }: Partial<Receipt>, key: Key): Receipt {
  if (record === undefined) throw new InDoubtError(key, "the answer has no record");
  return { record, durableIn: durableIn ?? [] };
}

function requireInRange(name: string, value: number): void {
  if (!(value > 0 && value <= longestTimerMs))
    throw new RangeError(`${name} is ${value}: it must be above 0, and at most ${longestTimerMs}`);
}
