package com.kestrelodds.homeward;

import com.kestrelodds.homeward.v1.FeedServiceGrpc;
import com.kestrelodds.homeward.v1.HaltRecord;
import com.kestrelodds.homeward.v1.ReadFeedRequest;
import com.kestrelodds.homeward.v1.ReadFeedResponse;
import com.kestrelodds.homeward.v1.ReadFeedResponseOrBuilder;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicBoolean;

/** One stream of the feed, at one node. It has a connection of its own, so that bets never queue behind a page. */
final class Visit extends ClientCall.Listener<ReadFeedResponse> {
  /** Bounds what is received ahead of a following reader. */
  private static final int MAX_JOINED_RECORDS = 32 << 10;
  /** Says that a FAILED_PRECONDITION is the request's fault, and not the cursor's. */
  private static final Metadata.Key<String> NEEDS = Metadata.Key.of("homeward-needs", Metadata.ASCII_STRING_MARSHALLER);

  final Address url;
  private final boolean follows;
  private final Runnable onChange;
  private final ManagedChannel channel;
  private final ClientCall<ReadFeedRequest, ReadFeedResponse> call;
  private final AtomicBoolean heard = new AtomicBoolean();
  /** The pages that have come and not been taken, as one. */
  private ReadFeedResponse.Builder waiting;
  /** No more is asked for until that is taken. */
  private boolean full;
  private Reply<ReadFeedResponse> end;

  Visit(Dialer dialer, Address url, ReadFeedRequest request, Runnable onChange) {
    this.url = url;
    this.onChange = onChange;
    follows = request.getFollow();
    channel = dialer.dial(url, Lane.CALLS);
    // In the caller's context, the end of whatever gRPC call it is serving would fail every visit.
    Context callers = Context.ROOT.attach();
    try {
      call = channel.newCall(FeedServiceGrpc.getReadFeedMethod(), CallOptions.DEFAULT.withStreamTracerFactory(new Ear()));
      call.start(this, new Metadata());
      call.request(1);
      call.sendMessage(request);
      call.halfClose();
    } finally {
      Context.ROOT.detach(callers);
    }
  }

  /** Returns the page that waits, or else the end of the stream, or else null. */
  synchronized Reply<ReadFeedResponse> take() {
    if (waiting == null) {
      return end;
    }
    ReadFeedResponse page = waiting.build();
    waiting = null;
    if (full) {
      full = false;
      call.request(1);
    }
    return new Reply<>(page);
  }

  /** Whether any of a page has come since this was last asked. On a thin link, a whole one takes longer than a node may be silent. */
  boolean wasHeard() {
    return heard.getAndSet(false);
  }

  static int sizeOf(ReadFeedResponseOrBuilder page) {
    return page.getRecordsCount() + page.getHaltsCount() + page.getEntriesCount() + page.getBooksCount();
  }

  void leave() {
    channel.shutdownNow();
  }

  @Override
  public synchronized void onMessage(ReadFeedResponse page) {
    if (waiting == null) {
      waiting = page.toBuilder();
    } else {
      for (HaltRecord halt : page.getHaltsList()) {
        waiting.addHalts(halt.toBuilder().setAfterRecords(waiting.getRecordsCount() + halt.getAfterRecords()));
      }
      waiting.addAllEntries(page.getEntriesList()).addAllBooks(page.getBooksList());
      waiting.addAllRecords(page.getRecordsList()).addAllShards(page.getShardsList()).setCursor(page.getCursor());
    }
    full = !follows || sizeOf(waiting) >= MAX_JOINED_RECORDS;
    if (!full) {
      call.request(1);
    }
    onChange.run();
  }

  @Override
  public synchronized void onClose(Status status, Metadata trailers) {
    Status why = trailers.containsKey(NEEDS) ? Status.INVALID_ARGUMENT.withDescription(status.getDescription()) : status;
    end = new Reply<>(null, why, trailers);
    onChange.run();
  }

  private final class Ear extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void inboundWireSize(long bytes) {
          heard.set(true);
        }
      };
    }
  }
}
