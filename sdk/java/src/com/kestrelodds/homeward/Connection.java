package com.kestrelodds.homeward;

import com.google.protobuf.Message;
import com.kestrelodds.homeward.v1.RecordKind;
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

/** One channel to a node, which carries accounts' writes on streams and everything else as calls. It belongs to the {@link Loop}. */
final class Connection {
  private final Loop loop;
  private final ManagedChannel channel;
  /** By whether they move funds, which needs a role of its own. */
  private final Map<Boolean, BetStream> streams = new HashMap<>();

  Connection(Loop loop, ManagedChannel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  @SuppressWarnings("unchecked") // The stream replies with the response of the request's own method.
  <Q extends Message, R> void call(MethodDescriptor<Q, R> method, Q request, Duration timeout, Consumer<Reply<R>> done) {
    if (!BetStream.carries(method, request)) {
      callAlone(method, request, timeout, done);
      return;
    }
    RecordKind kind = Key.of(method, request).kind();
    boolean movesFunds = kind == RecordKind.RECORD_KIND_RELEASE || kind == RecordKind.RECORD_KIND_PAYOUT;
    BetStream stream = streams.get(movesFunds);
    if (stream == null || stream.hasEnded()) {
      stream = new BetStream(loop, channel, movesFunds).open();
      streams.put(movesFunds, stream);
    }
    stream.send(kind, request, timeout, reply -> done.accept((Reply<R>) reply));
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
