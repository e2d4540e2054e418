package com.kestrelodds.homeward;

import com.kestrelodds.homeward.HomewardException.Failure;
import com.kestrelodds.homeward.v1.ReadFeedRequest;
import com.kestrelodds.homeward.v1.ReadFeedResponse;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives every released record once, and each market's in order of position, whichever nodes fail meanwhile.
 * One thread may read it, and any may close it.
 *
 * <p>For exactly once across a crash of your own, save each page's cursor in the same transaction as whatever its records cause.
 */
public final class FeedReader implements AutoCloseable {
  /** How often a sound node sends to a following reader. */
  private static final Duration BEAT = Duration.ofMillis(50);
  /** How long any node may send nothing. */
  private static final Duration SILENCE = Duration.ofSeconds(3);
  private static final Duration LISTEN_EVERY = Duration.ofMillis(250);
  /** Between one node's failure and the next node's turn. */
  private static final Duration PAUSE = Duration.ofMillis(100);
  /** How long a second node may be silent, before a third is tried in its place. */
  private static final Duration HEDGE_LASTS = Duration.ofSeconds(1);
  /** A following reader goes back to its own region after this long. An error is likelier than a silence to come again. */
  private static final Duration AWAY_AFTER_SILENCE = Duration.ofSeconds(5);
  private static final Duration AWAY_AFTER_ERROR = Duration.ofMinutes(1);
  /** How often a following reader is given a page that has only a cursor. */
  private static final Duration EMPTY_PAGE_EVERY = Duration.ofMillis(400);
  /** Just under what a node accepts. A cursor and an end pass it only with over a thousand shards. */
  private static final int MAX_REQUEST_BYTES = 63 << 10;

  private final Session session;
  private final Options options;
  /** Has the last cursor that was returned, and the end that was first given. */
  private final ReadFeedRequest.Builder request;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Semaphore changes = new Semaphore(0);
  private final long hedgeAfter;
  private volatile Visit visit;
  private int turn;
  private int hedges;
  /** Twice the longest recent wait for a page. On a thin link, to hedge sooner would only thin it more. */
  private long slack;
  private long returnAt = Long.MAX_VALUE;
  private long emptyPageAt;
  private boolean ended;
  /** How long the caller has waited since the cursor last moved. */
  private long stuckFor;

  FeedReader(Session session, Options options, ReadFeedRequest request) {
    this.session = session;
    this.options = options;
    this.request = request.toBuilder().setLinger(request.getLinger()); // None is then zero, and not the node's default.
    hedgeAfter = options.hedgeAfter.plus(BEAT).toNanos() + 2L * request.getLinger().getNanos();
    if (request.getFromNow() && request.getAfter().isEmpty()) {
      slack = HEDGE_LASTS.toNanos(); // The first page waits for a word from every owner.
    }
  }

  /**
   * Waits for the next page, which may have no records. With {@code follow} it waits out any outage, and a page holds all
   * that has come since the last. Otherwise it returns nothing once it has given the records that were acknowledged before it began.
   */
  public Optional<ReadFeedResponse> next() throws HomewardException, InterruptedException {
    long stuckSince = session.loop.now() - stuckFor;
    while (!ended) {
      requireOpen();
      if (visit == null) {
        visit = open(nodeFor(turn++));
      }
      goHomeIfDue();
      Reply<ReadFeedResponse> reply = await();
      requireOpen();
      Visit current = visit;
      if (reply.message != null) {
        if (isHeartbeat(reply.message) && session.loop.now() < emptyPageAt) {
          continue;
        }
        stuckFor = reply.message.getCursor().equals(request.getAfter()) ? session.loop.now() - stuckSince : 0;
        return Optional.of(take(reply.message));
      }
      current.leave();
      visit = null;
      ended = reply.status.isOk();
      if (!ended) {
        requireWorthAnotherTry(current.url, reply, session.loop.now() - stuckSince);
        returnAt = session.loop.now() + AWAY_AFTER_ERROR.toNanos();
        closed.await(PAUSE.plus(reply.pushback).toNanos(), TimeUnit.NANOSECONDS);
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    closed.countDown();
    Optional.ofNullable(visit).ifPresent(Visit::leave);
    session.forget(this);
  }

  /** If a page is late it asks the other region too, and stays with whichever gives it first. To a follower, a moment is late. */
  private Reply<ReadFeedResponse> await() throws InterruptedException {
    long began = session.loop.now();
    Distance distance = session.router.distance;
    long longest = distance.orFirstPage(SILENCE);
    long hedgeAt = Math.max(request.getFollow() ? hedgeAfter + distance.nearest : 2 * longest, slack);
    long heardAt = 0;
    Optional<Visit> rival = Optional.empty();
    try {
      while (true) {
        changes.drainPermits();
        Reply<ReadFeedResponse> reply = visit.take();
        if (reply != null) {
          return reply;
        }
        reply = rival.map(Visit::take).orElse(null);
        if (reply != null && reply.message != null) {
          Visit silent = visit;
          visit = rival.get();
          rival = Optional.of(silent);
          returnAt = session.loop.now() + AWAY_AFTER_SILENCE.toNanos();
          return reply;
        }
        long waited = session.loop.now() - began;
        heardAt = visit.wasHeard() ? waited : heardAt;
        if (waited - heardAt >= longest) {
          String why = "silent for " + TimeUnit.NANOSECONDS.toMillis(longest) + " ms";
          return new Reply<>(null, Status.UNAVAILABLE.withDescription(why), Duration.ZERO);
        }
        if (waited >= hedgeAt) {
          if (rival.filter(Visit::wasHeard).isEmpty()) {
            rival.ifPresent(Visit::leave);
            rival = Optional.of(open(hedgeNode()));
          }
          hedgeAt = waited + distance.orFirstPage(HEDGE_LASTS);
        }
        changes.tryAcquire(Math.min(hedgeAt - waited, LISTEN_EVERY.toNanos()), TimeUnit.NANOSECONDS);
      }
    } finally {
      rival.ifPresent(Visit::leave);
      slack = Math.max(2 * (session.loop.now() - began), slack * 7 / 8);
    }
  }

  private void goHomeIfDue() {
    boolean hasHome = request.getFollow() && options.region != null;
    if (hasHome && session.loop.now() >= returnAt && !isHome()) {
      session.router.at(options.region.site()).stream().filter(node -> node.settled).findFirst().ifPresent(node -> {
        visit.leave();
        visit = open(node.url);
      });
    }
  }

  private boolean isHome() {
    return session.router.at(options.firstFor("").site()).stream().anyMatch(node -> node.url.equals(visit.url));
  }

  private boolean isHeartbeat(ReadFeedResponse page) {
    return request.getFollow() && Visit.sizeOf(page) == 0;
  }

  private ReadFeedResponse take(ReadFeedResponse page) {
    emptyPageAt = session.loop.now() + EMPTY_PAGE_EVERY.toNanos();
    request.setAfter(page.getCursor());
    if (!page.getEnd().isEmpty()) {
      request.setEnd(page.getEnd());
    }
    return page;
  }

  private void requireOpen() throws HomewardException {
    if (closed.getCount() == 0) {
      close(); // The first close may have come just before this thread began a visit.
      throw new HomewardException(Failure.CLOSED, "the reader or its client was closed");
    }
  }

  private void requireWorthAnotherTry(Address url, Reply<?> reply, long stuck) throws HomewardException {
    requireOpen();
    if (reply.status.getCode() == Status.Code.FAILED_PRECONDITION) {
      throw new HomewardException(Failure.CURSOR_REFUSED, reply.status.getDescription());
    }
    Optional<HomewardException> refusal = HomewardException.ifFinal(reply.status);
    if (refusal.isPresent()) {
      throw refusal.get();
    }
    if (!request.getFollow() && stuck > options.patience.toNanos()) {
      String why = "no node has got any further for " + options.patience.toMillis() + " ms; " + url + ": " + reply.describe();
      throw new HomewardException(Failure.UNANSWERED, why);
    }
  }

  /**
   * Alternates between the regions, so that a dead one costs one time-out. After both it tries a
   * witness, which stores no feed but can reach every owner while the regions are cut apart.
   */
  private Address nodeFor(int number) {
    Region first = options.firstFor("");
    List<List<Endpoint>> sites = Stream.of(first.site(), first.other().site(), Router.WITNESS)
        .map(session.router::at).filter(nodes -> !nodes.isEmpty()).collect(Collectors.toList());
    // A node is forgotten only on the word of another, so there is a site.
    List<Endpoint> nodes = sites.get(number % sites.size());
    return nodes.get(number / sites.size() % nodes.size()).url;
  }

  private Address hedgeNode() {
    Region home = options.firstFor("");
    List<Endpoint> nodes = session.router.at((isHome() ? home.other() : home).site());
    return nodes.isEmpty() ? nodeFor(turn++) : nodes.get(hedges++ % nodes.size()).url;
  }

  private Visit open(Address url) {
    if (request.build().getSerializedSize() > MAX_REQUEST_BYTES) {
      request.clearEnd();
    }
    return new Visit(session.dialer, url, request.build(), changes::release);
  }
}
