package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import com.kestrelodds.homeward.HomewardException.Failure;
import com.kestrelodds.homeward.v1.CreateMarketsRequest;
import com.kestrelodds.homeward.v1.HaltRequest;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One request, from its first attempt to its result. It has at most one attempt open in each region, so
 * a slow shard gets at most two copies however long it holds them. Once made, it belongs to the {@link Loop}.
 */
final class Call<Q extends Message, R> {
  // A failed attempt is repeated after the node's pushback and a random wait, whose range doubles between these bounds.
  private static final long MIN_BACKOFF = Duration.ofMillis(10).toNanos();
  private static final long MAX_BACKOFF = Duration.ofMillis(320).toNanos();
  /** A node answers every request within a few seconds, so an older attempt has been lost. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
  /** A hedge that the budget cannot pay for is sent all the same after this many times its usual wait. */
  private static final int UNPAID_HEDGE_DELAY = 4;

  /** What a call may have done if it gets no answer. */
  enum Effect {
    READS,
    WRITES
  }

  final CompletableFuture<R> result = new CompletableFuture<>();
  final Lane lane;

  private final Loop loop;
  private final Router router;
  private final HedgeBudget hedges;
  private final MethodDescriptor<Q, R> method;
  private final Q request;
  private final Effect effect;
  private final Duration patience;
  private final long hedgeAfter;
  private final long deadline;

  private final Map<Region, Endpoint> open = new EnumMap<>(Region.class);
  private Region next;
  private int attempts;
  private long backoffLimit = MIN_BACKOFF;
  private String lastFailure;
  private long lastSentAt;
  private long pushedBackUntil;
  private Future<?> timer = CompletableFuture.completedFuture(null);

  Call(Session session, Options options, MethodDescriptor<Q, R> method, Q request, Effect effect) {
    loop = session.loop;
    router = session.router;
    hedges = session.hedges;
    this.method = method;
    this.request = request;
    this.effect = effect;
    lane = Lane.of(method, request);
    patience = options.patience;
    // It allows for the way to the nearest node. From farther than that, the other region may well be quicker.
    hedgeAfter = options.hedgeAfter.toNanos() + router.distance.nearest;
    deadline = loop.now() + patience.toNanos();
    next = options.firstFor(Key.of(method, request).startsAt());
  }

  void start() {
    Runnable expire = () -> giveUp(Failure.UNANSWERED, "no final answer in " + patience.toMillis() + " ms");
    Future<?> expiry = loop.after(lane, deadline - loop.now(), expire);
    result.whenComplete((response, error) -> {
      expiry.cancel(false);
      timer.cancel(false);
    });
    hedges.earn();
    advance();
  }

  /** Ends the call with no final answer. Attempts that are open run on, so a write is in doubt. */
  void giveUp(Failure failure, String reason) {
    String why = lastFailure == null ? reason : reason + "; last error: " + lastFailure;
    boolean writes = effect == Effect.WRITES;
    result.completeExceptionally(writes ? new InDoubtException(Key.of(method, request), why) : new HomewardException(failure, why));
  }

  private void advance() {
    if (open.isEmpty()) {
      sendToBetterRegion();
    } else if (open.size() == 1) {
      hedge(open.keySet().iterator().next());
    }
  }

  private void sendToBetterRegion() {
    Endpoint usual = router.pick(next).orElse(null);
    Endpoint other = router.pick(next.other()).orElse(null);
    if (other != null && (usual == null || other.health().compareTo(usual.health()) < 0)) {
      send(next.other(), other);
    } else if (usual != null) {
      send(next, usual);
    } else {
      advanceAfter(backoff()); // Only a witness is known so far.
    }
  }

  private void hedge(Region waitsIn) {
    Optional<Endpoint> reachable = router.pick(waitsIn.other()).filter(endpoint -> endpoint.health() != Endpoint.Health.DOWN);
    if (reachable.isPresent() && mayHedge(open.get(waitsIn))) {
      send(waitsIn.other(), reachable.get());
    } else {
      advanceAfter(hedgeAfter / 2);
    }
  }

  private boolean mayHedge(Endpoint waitsAt) {
    boolean overdue = loop.now() - lastSentAt >= UNPAID_HEDGE_DELAY * hedgeAfter;
    return overdue || lane == Lane.STOPS || !waitsAt.isAnsweringCalls() || hedges.spend();
  }

  private void send(Region region, Endpoint endpoint) {
    open.put(region, endpoint);
    attempts++;
    lastSentAt = loop.now();
    advanceAfter(hedgeAfter);
    endpoint.call(lane, method, request, ATTEMPT_TIMEOUT, reply -> {
      if (reply.status.isOk()) {
        result.complete(reply.message);
      } else if (!result.isDone()) {
        HomewardException.ifFinal(reply.status).ifPresentOrElse(this::fail, () -> retry(region, reply));
      }
    });
  }

  private void fail(HomewardException error) {
    // Another attempt may have got in at a node that still took the token, or been recorded in some shards before it met a conflict.
    boolean ofOneAttempt = error.failure() == Failure.DENIED || error.failure() == Failure.CONFLICT && mayBeHalfMade();
    boolean mayHaveGotIn = ofOneAttempt && effect == Effect.WRITES && attempts > 1;
    result.completeExceptionally(mayHaveGotIn ? new InDoubtException(Key.of(method, request), error.getMessage()) : error);
  }

  private boolean mayBeHalfMade() {
    return request instanceof HaltRequest
        || request instanceof CreateMarketsRequest && ((CreateMarketsRequest) request).getMarketsCount() > 1;
  }

  private void retry(Region failedIn, Reply<R> reply) {
    Endpoint endpoint = open.remove(failedIn);
    next = failedIn.other();
    lastFailure = endpoint.failure != null ? endpoint.failure : endpoint.url + ": " + reply.describe();
    // The other region's failure must not cut short a wait that this one asked for.
    long now = loop.now();
    pushedBackUntil = Math.max(pushedBackUntil, now + reply.pushback.toNanos());
    advanceAfter(pushedBackUntil - now + backoff());
  }

  private long backoff() {
    long limit = backoffLimit;
    backoffLimit = Math.min(2 * limit, MAX_BACKOFF);
    return ThreadLocalRandom.current().nextLong(limit / 2, limit);
  }

  private void advanceAfter(long nanos) {
    timer.cancel(false);
    timer = loop.after(lane, nanos, this::advance);
  }
}
