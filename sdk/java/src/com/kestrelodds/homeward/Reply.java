package com.kestrelodds.homeward;

import com.google.common.primitives.Longs;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.Optional;

/** How one attempt ended: with a message if its status is OK. */
final class Reply<R> {
  private static final Metadata.Key<String> PUSHBACK = Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER);
  /** Bounds how long one node's pushback can keep a request from both regions. */
  private static final long MAX_PUSHBACK_MILLIS = 5000;

  final R message;
  final Status status;
  /** How long the node asked us to stay away. */
  final Duration pushback;

  Reply(R message) {
    this.message = message;
    status = Status.OK;
    pushback = Duration.ZERO;
  }

  Reply(R message, Status status, Duration pushback) {
    this.message = message;
    this.status = status;
    this.pushback = Duration.ofMillis(Longs.constrainToRange(pushback.toMillis(), 0, MAX_PUSHBACK_MILLIS));
  }

  Reply(R message, Status status, Metadata trailers) {
    this(message, status, Duration.ofMillis(Optional.ofNullable(trailers.get(PUSHBACK)).map(Longs::tryParse).orElse(0L)));
  }

  String describe() {
    return status.getCode() + ": " + status.getDescription() + (status.getCause() == null ? "" : ": " + status.getCause());
  }
}
