package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import com.kestrelodds.homeward.v1.ClusterServiceGrpc;
import com.kestrelodds.homeward.v1.GetStatusRequest;
import com.kestrelodds.homeward.v1.GetStatusResponse;
import io.grpc.MethodDescriptor;
import java.net.URI;
import java.time.Duration;
import java.util.function.Consumer;

/** The client's connection to one node, and what it knows of that node's health. It belongs to the {@link Loop}. */
final class Endpoint {
  private static final Duration STATUS_EVERY = Duration.ofMillis(500);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  /** A node that returns is ready at once, but has yet to fetch its log, and a bet would wait there meanwhile. */
  private static final int STATUSES_TO_SETTLE = 2;
  private static final long NEVER = -1;

  /** How promising a node is for the next attempt, from best to worst. */
  enum Health {
    READY,
    /** It has not said that it is ready and hears an owner. */
    UNREADY,
    /** It owes an answer, and has given none for the time of a hedge. */
    SILENT,
    /** It did not give its status. */
    DOWN
  }

  final URI url;
  /** Empty for an address that the cluster does not list, such as a proxy's or a tunnel's. Readers of the feed look at it too. */
  volatile String site = "";
  /** Whether it was settled when last asked for its status. Unlike {@link #health}, any thread may look at it. */
  volatile boolean settled;
  /** Why it is down, or null. */
  String failure;

  private final Loop loop;
  private final Dialer dialer;
  private final long silentAfter;
  private Connection connection;
  private boolean closed;
  private int goodStatusesNeeded = 1;
  private long answeredAt = NEVER;
  /** When the first request was sent since the node last answered any. */
  private long owedSince = NEVER;

  Endpoint(Loop loop, Dialer dialer, URI url, Duration silentAfter) {
    this.loop = loop;
    this.dialer = dialer;
    this.url = url;
    this.silentAfter = silentAfter.toNanos();
    connection = new Connection(loop, dialer.dial(url));
  }

  Health health() {
    if (failure != null) {
      return Health.DOWN;
    }
    if (owedSince != NEVER && loop.now() - owedSince >= silentAfter) {
      return Health.SILENT;
    }
    return goodStatusesNeeded > 0 ? Health.UNREADY : Health.READY;
  }

  /** Whether it is deciding other calls. Statuses do not count, since a node that is cut off still gives those. */
  boolean isAnsweringCalls() {
    return answeredAt != NEVER && loop.now() - answeredAt < silentAfter / 2;
  }

  <Q extends Message, R> void call(MethodDescriptor<Q, R> method, Q request, Duration timeout, Consumer<Reply<R>> done) {
    send(method, request, timeout, reply -> {
      if (reply.status.isOk()) {
        answeredAt = loop.now();
      }
      done.accept(reply);
    });
  }

  /** Asks for the node's status until {@link #close}. */
  void watch(Consumer<GetStatusResponse> learn) {
    long askedAt = loop.now();
    send(ClusterServiceGrpc.getGetStatusMethod(), GetStatusRequest.newBuilder().setRoutesOnly(true).build(), STATUS_TIMEOUT, reply -> {
      if (closed) {
        return;
      }
      loop.after(STATUS_EVERY.toNanos(), () -> watch(learn));
      if (reply.status.isOk()) {
        note(reply.message);
        learn.accept(reply.message);
      } else {
        noteFailure(reply, askedAt);
      }
      settled = goodStatusesNeeded == 0;
    });
  }

  void close() {
    closed = true;
    connection.drop();
  }

  private void note(GetStatusResponse status) {
    // A node that is cut off stays ready for 2 s more, but soon hears no owner.
    boolean good = status.getReady() && status.getRoutesList().stream().anyMatch(route -> !route.getOwner().isEmpty());
    goodStatusesNeeded = good ? Math.max(goodStatusesNeeded - 1, 0) : STATUSES_TO_SETTLE;
    failure = null;
  }

  private void noteFailure(Reply<?> reply, long askedAt) {
    goodStatusesNeeded = STATUSES_TO_SETTLE;
    boolean nodeIsThere = HomewardException.ifFinal(reply.status).isPresent() || answeredAt > askedAt;
    if (nodeIsThere) {
      failure = null;
      return;
    }
    // A machine that lost power never resets its connections. To drop ours frees the calls that wait on it,
    // and a new channel has none of the back-off that would keep us from a node that has returned.
    failure = url + ": " + reply.describe();
    connection.drop();
    connection = new Connection(loop, dialer.dial(url));
  }

  private <Q extends Message, R> void send(MethodDescriptor<Q, R> method, Q request, Duration timeout, Consumer<Reply<R>> done) {
    if (owedSince == NEVER) {
      owedSince = loop.now();
    }
    connection.call(method, request, timeout, reply -> {
      if (reply.status.isOk()) {
        owedSince = NEVER;
      }
      done.accept(reply);
    });
  }
}
