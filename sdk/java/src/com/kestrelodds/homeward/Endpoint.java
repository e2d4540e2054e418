package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import com.kestrelodds.homeward.v1.GetStatusResponse;
import io.grpc.MethodDescriptor;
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
  private static final long NEVER = -1;

  /** How promising a node is for the next attempt, from best to worst. */
  enum Health {
    READY,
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

  Health health() {
    if (failure != null) {
      return Health.DOWN;
    }
    if (owedSince != NEVER && loop.now() - owedSince >= silentAfter + roundTrip.nanos) {
      return Health.SILENT;
    }
    return goodStatusesNeeded > 0 ? Health.UNREADY : Health.READY;
  }

  /** Whether it is deciding other calls. Statuses do not count, since a node that is cut off still gives those. */
  boolean isAnsweringCalls() {
    return answeredAt != NEVER && loop.now() - answeredAt < silentAfter / 2;
  }

  <Q extends Message, R> void call(Lane lane, MethodDescriptor<Q, R> method, Q request, Duration timeout, Consumer<Reply<R>> done) {
    owe();
    connections.get(lane).call(method, request, timeout, reply -> {
      if (reply.status.isOk()) {
        owedSince = NEVER;
        answeredAt = loop.now();
      }
      done.accept(reply);
    });
  }

  /** Asks for the node's status until {@link #close}. */
  void watch(Consumer<GetStatusResponse> learn) {
    Connection streams = connections.get(Lane.STREAMS);
    long askedAt = loop.now();
    boolean needsNoHandshake = streams.open;
    owe();
    streams.check(reply -> {
      loop.after(Lane.STREAMS, STATUS_EVERY.toNanos(), () -> watch(learn));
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
