package com.kestrelodds.homeward;

import com.kestrelodds.homeward.HomewardException.Failure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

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
  private final Set<Call<?, ?>> calls = new HashSet<>();
  private final Set<FeedReader> readers = new HashSet<>();
  private boolean closed;

  Session(Cluster cluster, Options options) {
    maxInFlight = options.maxInFlight;
    dialer = new Dialer(cluster);
    router = new Router(loop, dialer, cluster, options.hedgeAfter);
    loop.run(router::start);
  }

  synchronized <R> CompletableFuture<R> start(Call<?, R> call) {
    if (closed) {
      return CompletableFuture.failedFuture(new HomewardException(Failure.CLOSED, CLOSED));
    }
    if (calls.size() - maxInFlight >= (call.lane == Lane.STOPS ? STOPS_BEYOND_BUSY : 0)) {
      return CompletableFuture.failedFuture(new HomewardException(Failure.BUSY, "too many calls in flight: wait for some to finish"));
    }
    calls.add(call);
    CompletableFuture<R> delivered = new CompletableFuture<>();
    call.result.whenComplete((response, error) -> {
      forget(call);
      call.lane.callbacks.execute(error == null ? () -> delivered.complete(response) : () -> delivered.completeExceptionally(error));
    });
    loop.run(call.lane, call::start);
    return delivered;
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

  private synchronized void forget(Call<?, ?> call) {
    calls.remove(call);
  }

  synchronized void close() {
    closed = true;
    List.copyOf(readers).forEach(FeedReader::close);
    List<Call<?, ?>> open = List.copyOf(calls);
    loop.run(() -> {
      open.forEach(call -> call.giveUp(Failure.CLOSED, CLOSED));
      router.close();
      loop.stop();
    });
  }
}
