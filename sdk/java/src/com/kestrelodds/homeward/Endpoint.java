package com.kestrelodds.homeward;

import com.kestrelodds.homeward.v1.GetStatusResponse;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The client's connections to one node, and what it knows of that node's health. It belongs to the {@link Loop}. */
final class Endpoint {
  private static final Duration STATUS_EVERY = Duration.ofMillis(500);
  /** The connection of the streams asks for every status. The others ask only to stay open, and to find that they are broken. */
  private static final int STATUSES_PER_CHECK = 10;
  /** A node that returns is ready at once, but has yet to fetch its log, and a bet would wait there meanwhile. */
  private static final int STATUSES_TO_SETTLE = 2;
  /** How long new calls keep away from a node that is late while the other region is quick. */
  private static final long PASSED_OVER = Duration.ofSeconds(1).toNanos();
  /** Each call counts for one in so many in the mean wait. */
  private static final int CALLS_IN_MEAN = 16;
  private static final long NEVER = -1;

  /** How promising a node is for the next attempt, from best to worst. */
  enum Health {
    READY,
    /** It answers late, and the other region has been seen to be quick. */
    LATE,
    /** It has not said that it is ready and hears an owner. */
    UNREADY,
    /** It owes an answer, and has given none for its round trip and the time of a hedge. */
    SILENT,
    /** It did not give its status. */
    DOWN
  }

  final Address url;
  final Distance.RoundTrip roundTrip = new Distance.RoundTrip();
  /** Empty for an address that the cluster does not list, such as a proxy's or a tunnel's. Readers of the feed look at it too. */
  volatile String site = "";
  /** Whether it was settled when last asked for its status. Unlike {@link #health}, any thread may look at it. */
  volatile boolean settled;
  /** Why it is down, or null. */
  String failure;
  /** Whether a status has ever had its URL. */
  boolean wasListed;

  private final Loop loop;
  private final long silentAfter;
  private final Map<Lane, Connection> connections = new EnumMap<>(Lane.class);
  private int statuses;
  private int goodStatusesNeeded = 1;
  private long answeredAt = NEVER;
  /** The mean, of its last few answers. */
  private long meanWait;
  private long lateUntil;
  /** When the first request was sent since the node last answered any. */
  private long owedSince = NEVER;

  Endpoint(Loop loop, Dialer dialer, Address url, Duration silentAfter) {
    this.loop = loop;
    this.url = url;
    this.silentAfter = silentAfter.toNanos();
    for (Lane lane : Lane.values()) {
      connections.put(lane, new Connection(loop, lane, () -> dialer.dial(url, lane)));
    }
  }

  Health health(long now) {
    if (failure != null) {
      return Health.DOWN;
    }
    if (owedSince != NEVER && now - owedSince >= silentAfter + roundTrip.nanos) {
      return Health.SILENT;
    }
    if (goodStatusesNeeded > 0) {
      return Health.UNREADY;
    }
    return now < lateUntil ? Health.LATE : Health.READY;
  }

  /**
   * Whether it is deciding other calls. Statuses do not count, since a node that is cut off still gives those. The answers
   * from a long line come in bunches, and a gap between two must not have the whole line hedged.
   */
  boolean isAnsweringCalls(long now) {
    return answeredAt != NEVER && now - answeredAt < Math.max(silentAfter / 2, meanWait / 4);
  }

  /** A call that waited here has been answered quickly by the other region. That may have been a straggler, so the mean decides. */
  void noteBeaten(long now) {
    if (meanWait > silentAfter + roundTrip.nanos) {
      lateUntil = now + PASSED_OVER;
    }
  }

  /** The attempt must pass on its answer to {@link #noteAnswer}. */
  void send(Lane lane, Carrier<?, ?> carrier, Attempt attempt) {
    owe();
    connections.get(lane).send(carrier, attempt);
  }

  void noteAnswer(long sentAt, long now) {
    owedSince = NEVER;
    answeredAt = now;
    meanWait += (now - sentAt - meanWait) / CALLS_IN_MEAN;
  }

  /** Asks for the node's status until {@link #close}. */
  void watch(Consumer<GetStatusResponse> learn) {
    Connection streams = connections.get(Lane.STREAMS);
    long askedAt = loop.now();
    boolean needsNoHandshake = streams.open;
    owe();
    streams.check(reply -> {
      loop.at(Lane.STREAMS, loop.now() + STATUS_EVERY.toNanos(), () -> watch(learn));
      failure = streams.open ? null : url + ": " + reply.describe();
      goodStatusesNeeded = isGood(reply) ? Math.max(goodStatusesNeeded - 1, 0) : STATUSES_TO_SETTLE;
      settled = goodStatusesNeeded == 0;
      tendOtherConnections();
      if (reply.status.isOk()) {
        owedSince = NEVER;
        if (needsNoHandshake) {
          roundTrip.note(askedAt, loop.now());
        }
        learn.accept(reply.message);
      }
    });
  }

  void close() {
    connections.values().forEach(Connection::close);
  }

  /** A node that is cut off stays ready for 2 s more, but soon hears no owner. */
  private static boolean isGood(Reply<GetStatusResponse> reply) {
    return reply.status.isOk() && reply.message.getReady()
        && reply.message.getRoutesList().stream().anyMatch(route -> !route.getOwner().isEmpty());
  }

  /** They are opened while the node answers, so that no stop waits for a handshake. When it does not, each finds out for itself. */
  private void tendOtherConnections() {
    boolean answers = failure == null;
    boolean due = ++statuses % STATUSES_PER_CHECK == 0 && answers;
    for (Connection connection : List.of(connections.get(Lane.CALLS), connections.get(Lane.STOPS))) {
      if (!connection.checking && (connection.open != answers || due)) {
        connection.check(reply -> { });
      }
    }
  }

  private void owe() {
    if (owedSince == NEVER) {
      owedSince = loop.now();
    }
  }
}
