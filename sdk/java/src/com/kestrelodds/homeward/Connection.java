package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One channel to a node, which carries bets on a stream and everything else as calls. It belongs to the {@link Loop}. */
final class Connection {
  private final Loop loop;
  private final ManagedChannel channel;
  private BetStream bets;

  Connection(Loop loop, ManagedChannel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  @SuppressWarnings("unchecked") // The stream replies with the response of the request's own method.
  <Q extends Message, R> void call(MethodDescriptor<Q, R> method, Q request, Duration timeout, Consumer<Reply<R>> done) {
    if (!BetStream.carries(request)) {
      callAlone(method, request, timeout, done);
      return;
    }
    if (bets == null || bets.hasEnded()) {
      bets = new BetStream(loop, channel).open();
    }
    bets.send(request, timeout, reply -> done.accept((Reply<R>) reply));
  }

  /** Fails the calls that are open, and any that come later. */
  void drop() {
    channel.shutdownNow();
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
        loop.run(() -> done.accept(reply));
      }
    }, new Metadata());
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
  }
}
