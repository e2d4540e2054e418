package com.kestrelodds.homeward;

import com.kestrelodds.homeward.HomewardException.Failure;
import com.kestrelodds.homeward.v1.FeedServiceGrpc;
import com.kestrelodds.homeward.v1.ReadFeedRequest;
import com.kestrelodds.homeward.v1.ReadFeedResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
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
  /** How long a node may send nothing, although it sends twice a second. */
  private static final Duration SILENCE = Duration.ofSeconds(3);
  /** Between one node's failure and the next node's turn. */
  private static final Duration PAUSE = Duration.ofMillis(100);
  /** Just under what a node accepts. A cursor and an end pass it only with over a thousand shards. */
  private static final int MAX_REQUEST_BYTES = 63 << 10;

  private final Session session;
  private final Options options;
  /** Has the last cursor that was returned, and the end that was first given. */
  private final ReadFeedRequest.Builder request;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile Visit visit;
  private int turn;
  private boolean ended;
  /** How long the caller has waited since the cursor last moved. */
  private long stuckFor;

  FeedReader(Session session, Options options, ReadFeedRequest request) {
    this.session = session;
    this.options = options;
    this.request = request.toBuilder();
  }

  /**
   * Waits for the next page, which may have no records. With {@code follow} it waits out any outage. Otherwise it
   * returns nothing once it has given the records that were acknowledged before it began.
   */
  public Optional<ReadFeedResponse> next() throws HomewardException, InterruptedException {
    long stuckSince = session.loop.now() - stuckFor;
    while (!ended) {
      requireOpen();
      if (visit == null) {
        visit = new Visit(nodeFor(turn++));
      }
      Visit current = visit;
      Reply<ReadFeedResponse> reply = current.await();
      if (reply.message != null) {
        stuckFor = reply.message.getCursor().equals(request.getAfter()) ? session.loop.now() - stuckSince : 0;
        return Optional.of(take(reply.message));
      }
      current.leave();
      visit = null;
      ended = reply.status.isOk();
      if (!ended) {
        requireWorthAnotherTry(current.url, reply, session.loop.now() - stuckSince);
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

  private ReadFeedResponse take(ReadFeedResponse page) {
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

  private void requireWorthAnotherTry(URI url, Reply<?> reply, long stuck) throws HomewardException {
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
  private URI nodeFor(int number) {
    Region first = options.firstFor("");
    List<List<Endpoint>> sites = Stream.of(first.site(), first.other().site(), Router.WITNESS)
        .map(session.router::at).filter(nodes -> !nodes.isEmpty()).collect(Collectors.toList());
    List<Endpoint> nodes = sites.get(number % sites.size());
    return nodes.get(number / sites.size() % nodes.size()).url;
  }

  /** One stream at one node. It has a connection of its own, so that bets never queue behind a page. */
  private final class Visit extends ClientCall.Listener<ReadFeedResponse> {
    final URI url;
    private final ManagedChannel channel;
    private final ClientCall<ReadFeedRequest, ReadFeedResponse> call;
    /** Holds at most one page, which is all that was asked for, and the end of the stream. */
    private final BlockingQueue<Reply<ReadFeedResponse>> replies = new LinkedBlockingQueue<>();

    Visit(URI url) {
      this.url = url;
      if (request.build().getSerializedSize() > MAX_REQUEST_BYTES) {
        request.clearEnd();
      }
      channel = session.dialer.dial(url);
      // In the caller's context, the end of whatever gRPC call it is serving would fail every visit.
      Context callers = Context.ROOT.attach();
      try {
        call = channel.newCall(FeedServiceGrpc.getReadFeedMethod(), CallOptions.DEFAULT);
        call.start(this, new Metadata());
        call.request(1);
        call.sendMessage(request.build());
        call.halfClose();
      } finally {
        Context.ROOT.detach(callers);
      }
    }

    Reply<ReadFeedResponse> await() throws InterruptedException {
      Reply<ReadFeedResponse> reply = replies.poll(SILENCE.toNanos(), TimeUnit.NANOSECONDS);
      if (reply == null) {
        return new Reply<>(null, Status.UNAVAILABLE.withDescription("silent for " + SILENCE.toMillis() + " ms"), new Metadata());
      }
      call.request(1);
      return reply;
    }

    void leave() {
      channel.shutdownNow();
    }

    @Override
    public void onMessage(ReadFeedResponse page) {
      replies.add(new Reply<>(page, Status.OK, new Metadata()));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      replies.add(new Reply<>(null, status, trailers));
    }
  }
}
