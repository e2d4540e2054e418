package com.kestrelodds.homeward;

import com.kestrelodds.homeward.v1.ClusterServiceGrpc;
import com.kestrelodds.homeward.v1.GetStatusRequest;
import com.kestrelodds.homeward.v1.GetStatusResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One lane's channel to a node, which is replaced whenever it is found to be broken. It belongs to the {@link Loop}. */
final class Connection {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  /** A connection that is not yet open needs up to four round trips for a status, and each may take 600 ms. */
  private static final Duration FIRST_STATUS_TIMEOUT = Duration.ofSeconds(5);

  /** Whether the node was there at the last check. */
  boolean open;
  boolean checking;

  private final Loop loop;
  private final Lane lane;
  private final Supplier<ManagedChannel> dial;
  private final Map<Carrier<?, ?>, Stream<?, ?>> streams = new HashMap<>();
  private ManagedChannel channel;
  private long answers;
  private boolean closed;

  Connection(Loop loop, Lane lane, Supplier<ManagedChannel> dial) {
    this.loop = loop;
    this.lane = lane;
    this.dial = dial;
    channel = dial.get();
  }

  /** Takes null for a request that no stream carries. */
  @SuppressWarnings("unchecked") // An attempt's request is its method's.
  void send(Carrier<?, ?> carrier, Attempt attempt) {
    if (carrier != null) {
      streamOf(carrier).send(attempt);
      return;
    }
    callAlone((MethodDescriptor<Object, ?>) attempt.method(), attempt.request(), Attempt.TIMEOUT, reply -> {
      answers += reply.status.isOk() ? 1 : 0;
      attempt.end(reply);
    });
  }

  /** Asks for the node's status. Nothing is heard of it once the connection has been closed. */
  void check(Consumer<Reply<GetStatusResponse>> done) {
    long answersBefore = answers;
    checking = true;
    GetStatusRequest request = GetStatusRequest.newBuilder().setRoutesOnly(true).build();
    callAlone(ClusterServiceGrpc.getGetStatusMethod(), request, open ? STATUS_TIMEOUT : FIRST_STATUS_TIMEOUT, reply -> {
      if (closed) {
        return;
      }
      checking = false;
      open = reply.status.isOk() || HomewardException.ifFinal(reply.status).isPresent() || answers > answersBefore;
      if (!open) {
        // A machine that lost power never resets its connections. To drop ours frees the calls that wait on it,
        // and a new channel has none of the back-off that would keep us from a node that has returned.
        channel.shutdownNow();
        streams.clear();
        channel = dial.get();
      }
      done.accept(reply);
    });
  }

  /** Fails the calls that are open, and any that come later. */
  void close() {
    closed = true;
    channel.shutdownNow();
  }

  private Stream<?, ?> streamOf(Carrier<?, ?> carrier) {
    Stream<?, ?> stream = streams.get(carrier);
    if (stream == null || stream.hasEnded()) {
      stream = new Stream<>(loop, channel, carrier, () -> answers++).open();
      streams.put(carrier, stream);
    }
    return stream;
  }

  private <Q, R> void callAlone(MethodDescriptor<Q, R> method, Q request, Duration timeout, Consumer<Reply<R>> done) {
    ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS));
    call.start(new ClientCall.Listener<R>() {
      private R response;

      @Override
      public void onMessage(R message) {
        response = message;
      }

      @Override
      public void onClose(Status status, Metadata trailers) {
        boolean empty = status.isOk() && response == null;
        Reply<R> reply = new Reply<>(response, empty ? Status.INTERNAL.withDescription("the answer is empty") : status, trailers);
        loop.run(lane, () -> done.accept(reply));
      }
    }, new Metadata());
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
  }
}
