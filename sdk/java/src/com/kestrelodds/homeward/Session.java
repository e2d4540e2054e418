package com.kestrelodds.homeward;

import com.kestrelodds.homeward.HomewardException.Failure;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** What a client shares with its views: the connections, and the calls and readers that closing it must end. */
final class Session {
  private static final String CLOSED = "the client was closed";
  /** How many suspensions and other stops may be in flight beyond maxInFlight. */
  private static final int STOPS_BEYOND_BUSY = 10_000;

  final Loop loop = new Loop();
  final HedgeBudget hedges = new HedgeBudget();
  final ProtocolGate gate = new ProtocolGate();
  final Dialer dialer;
  final Router router;

  private final int maxInFlight;
  private final AtomicInteger inFlight = new AtomicInteger();
  /** These two belong to the loop. */
  private final Set<Call<?, ?>> calls = new HashSet<>();
  private final Map<Lane, Results> results = new EnumMap<>(Lane.class);
  private final Set<FeedReader> readers = new HashSet<>();
  private boolean closed;

  Session(Cluster cluster, Options options) {
    maxInFlight = options.maxInFlight;
    dialer = new Dialer(cluster);
    router = new Router(loop, dialer, cluster, options.hedgeAfter);
    for (Lane lane : Lane.values()) {
      results.put(lane, new Results(loop, lane));
    }
    loop.run(router::start);
    loop.start();
  }

  synchronized <R> CompletableFuture<R> start(Call<?, R> call) {
    if (closed) {
      return CompletableFuture.failedFuture(new HomewardException(Failure.CLOSED, CLOSED));
    }
    if (inFlight.get() - maxInFlight >= (call.lane == Lane.STOPS ? STOPS_BEYOND_BUSY : 0)) {
      return CompletableFuture.failedFuture(new HomewardException(Failure.BUSY, "too many calls in flight: wait for some to finish"));
    }
    inFlight.incrementAndGet();
    loop.run(call.lane, () -> {
      calls.add(call);
      call.start();
    });
    return call.result;
  }

  /** Only the loop calls this, and once for each call. The completion runs on another thread. */
  void finish(Call<?, ?> call, Runnable completion) {
    calls.remove(call);
    inFlight.decrementAndGet();
    results.get(call.lane).add(completion);
  }

  synchronized FeedReader start(FeedReader reader) throws HomewardException {
    if (closed) {
      throw new HomewardException(Failure.CLOSED, CLOSED);
    }
    readers.add(reader);
    return reader;
  }

  synchronized void forget(FeedReader reader) {
    readers.remove(reader);
  }

  synchronized void close() {
    closed = true;
    List.copyOf(readers).forEach(FeedReader::close);
    loop.run(() -> { // Every call has been started by then, since its task was given before this one.
      List.copyOf(calls).forEach(call -> call.giveUp(Failure.CLOSED, CLOSED));
      results.values().forEach(Results::close);
      router.close();
      loop.stop();
    });
  }
}
