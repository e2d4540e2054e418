package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import com.kestrelodds.homeward.HomewardException.Failure;
import com.kestrelodds.homeward.v1.CreateMarketsRequest;
import com.kestrelodds.homeward.v1.HaltRequest;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One request, from its first attempt to its result. It has at most one attempt open in each region, so
 * a slow shard gets at most two copies however long it holds them. Once made, it belongs to the {@link Loop}.
 */
final class Call<Q extends Message, R> {
  // A failed attempt is repeated after the node's pushback and a random wait, whose range doubles between these bounds.
  private static final long MIN_BACKOFF = Duration.ofMillis(10).toNanos();
  private static final long MAX_BACKOFF = Duration.ofMillis(320).toNanos();
  /** A cancelled timer is kept until it is due, so none is set for longer than this. */
  private static final long LONGEST_TIMER = Duration.ofSeconds(1).toNanos();

  /** What a call may have done if it gets no answer. */
  enum Effect {
    READS,
    WRITES
  }

  final CompletableFuture<R> result = new CompletableFuture<>();
  final Lane lane;

  private final Session session;
  private final Loop loop;
  private final Router router;
  private final MethodDescriptor<Q, R> method;
  private final Q request;
  private final Carrier<?, ?> carrier;
  /** The market, or else the funded account, whose shard decides it. Empty if there is no one such. */
  private final String book;
  private final Effect effect;
  private final Duration patience;
  private final long hedgeAfter;
  private final long deadline;

  /** By the ordinal of their region. */
  private final Leg[] open = new Leg[2];
  private Region next;
  private int attempts;
  private long backoffLimit = MIN_BACKOFF;
  private String lastFailure;
  private long pushedBackUntil;
  private long advanceAt;
  /** For the sooner of that and the deadline. */
  private Loop.Timer timer;
  private boolean finished;

  Call(Session session, Options options, MethodDescriptor<Q, R> method, Q request, Effect effect, Lane lane) {
    this.session = session;
    loop = session.loop;
    router = session.router;
    this.method = method;
    this.request = request;
    this.effect = effect;
    carrier = Carrier.of(method, request);
    this.lane = lane;
    patience = options.patience;
    // It allows for the way to the nearest node. From farther than that, the other region may well be quicker.
    hedgeAfter = options.hedgeAfter.toNanos() + router.distance.nearest;
    deadline = loop.now() + patience.toNanos();
    Key key = Key.of(method, request);
    book = key.market().isEmpty() ? key.account() : key.market();
    next = options.firstFor(key.startsAt());
  }

  void start() {
    session.hedges.earn();
    advance(loop.now());
  }

  /** Ends the call with no final answer. Attempts that are open run on, so a write is in doubt. */
  void giveUp(Failure failure, String reason) {
    String why = lastFailure == null ? reason : reason + "; last error: " + lastFailure;
    finishWith(effect == Effect.WRITES ? new InDoubtException(Key.of(method, request), why) : new HomewardException(failure, why));
  }

  private Leg legIn(Region region) {
    return open[region.ordinal()];
  }

  private void advance(long now) {
    Leg north = legIn(Region.NORTH);
    Leg south = legIn(Region.SOUTH);
    if (north == null && south == null) {
      sendToBetterRegion(now);
    } else if (north == null || south == null) {
      hedge(north == null ? south : north, now);
    } else {
      advanceAt(deadline, now);
    }
  }

  private void sendToBetterRegion(long now) {
    Endpoint usual = router.pick(next, book, now);
    Endpoint other = usual != null && usual.health(now) == Endpoint.Health.READY ? null : router.pick(next.other(), book, now);
    if (other != null && (usual == null || other.health(now).compareTo(usual.health(now)) < 0)) {
      send(next.other(), other, now);
    } else if (usual != null) {
      send(next, usual, now);
    } else {
      advanceAt(now + backoff(), now); // Only a witness is known so far.
    }
  }

  private void hedge(Leg first, long now) {
    Endpoint endpoint = router.pick(first.region.other(), book, now);
    if (endpoint != null && endpoint.health(now) != Endpoint.Health.DOWN && mayHedge(first.endpoint, now)) {
      send(first.region.other(), endpoint, now);
    } else {
      advanceAt(now + Math.max(now - first.sentAt, hedgeAfter) / 2, now);
    }
  }

  private boolean mayHedge(Endpoint waitsAt, long now) {
    return lane == Lane.STOPS || !waitsAt.isAnsweringCalls(now) || session.hedges.spend();
  }

  private void send(Region region, Endpoint endpoint, long now) {
    Leg leg = new Leg(this, region, endpoint, now);
    open[region.ordinal()] = leg;
    attempts++;
    advanceAt(now + hedgeAfter, now);
    endpoint.send(lane, carrier, leg);
  }

  @SuppressWarnings("unchecked") // A reply has the response of the attempt's method.
  private void end(Leg leg, Reply<?> reply) {
    long now = loop.now();
    if (reply.status.isOk()) {
      leg.endpoint.noteAnswer(leg.sentAt, now);
    }
    if (finished) {
      return;
    }
    if (!reply.status.isOk()) {
      HomewardException.ifFinal(reply.status).ifPresentOrElse(this::fail, () -> retry(leg, reply, now));
      return;
    }
    Leg other = legIn(leg.region.other());
    if (other != null && other.sentAt < leg.sentAt && now - leg.sentAt < hedgeAfter) {
      other.endpoint.noteBeaten(now);
    }
    finish(() -> result.complete((R) reply.message));
  }

  private void fail(HomewardException error) {
    // Another attempt may have got in at a node that still took the token, or been recorded in some shards before it met a conflict.
    boolean ofOneAttempt = error.failure() == Failure.DENIED || error.failure() == Failure.CONFLICT && mayBeHalfMade();
    boolean mayHaveGotIn = ofOneAttempt && effect == Effect.WRITES && attempts > 1;
    finishWith(mayHaveGotIn ? new InDoubtException(Key.of(method, request), error.getMessage()) : error);
  }

  private void finishWith(Exception error) {
    finish(() -> result.completeExceptionally(error));
  }

  private void finish(Runnable completion) {
    finished = true;
    timer.cancel();
    session.finish(this, completion);
  }

  private boolean mayBeHalfMade() {
    return request instanceof HaltRequest
        || request instanceof CreateMarketsRequest && ((CreateMarketsRequest) request).getMarketsCount() > 1;
  }

  private void retry(Leg failed, Reply<?> reply, long now) {
    open[failed.region.ordinal()] = null;
    next = failed.region.other();
    lastFailure = failed.endpoint.failure != null ? failed.endpoint.failure : failed.endpoint.url + ": " + reply.describe();
    // The other region's failure must not cut short a wait that this one asked for.
    pushedBackUntil = Math.max(pushedBackUntil, now + reply.pushback.toNanos());
    advanceAt(pushedBackUntil + backoff(), now);
  }

  private long backoff() {
    long limit = backoffLimit;
    backoffLimit = Math.min(2 * limit, MAX_BACKOFF);
    return ThreadLocalRandom.current().nextLong(limit / 2, limit);
  }

  private void advanceAt(long time, long now) {
    advanceAt = time;
    if (timer != null) {
      timer.cancel();
    }
    timer = loop.at(lane, Math.min(Math.min(time, deadline), now + LONGEST_TIMER), this::onTimer);
  }

  private void onTimer() {
    long now = loop.now();
    if (now >= deadline) {
      giveUp(Failure.UNANSWERED, "no final answer in " + patience.toMillis() + " ms");
    } else if (now >= advanceAt) {
      advance(now);
    } else {
      advanceAt(advanceAt, now);
    }
  }

  /** A call's attempt in one region. */
  private static final class Leg implements Attempt {
    private final Call<?, ?> call;
    private final Region region;
    private final Endpoint endpoint;
    private final long sentAt;

    Leg(Call<?, ?> call, Region region, Endpoint endpoint, long sentAt) {
      this.call = call;
      this.region = region;
      this.endpoint = endpoint;
      this.sentAt = sentAt;
    }

    @Override
    public MethodDescriptor<?, ?> method() {
      return call.method;
    }

    @Override
    public Message request() {
      return call.request;
    }

    @Override
    public void end(Reply<?> reply) {
      call.end(this, reply);
    }
  }
}
