package com.kestrelodds.homeward;

import com.kestrelodds.homeward.HomewardException.Failure;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One two-way stream, which carries a node's items until it ends. A batch is whatever came since
 * the last, so a busier client pays less for each. It belongs to the {@link Loop}.
 */
final class Stream<Q, R> extends ClientCall.Listener<R> {
  /** This keeps a message far below the 4 MiB that a node accepts. */
  private static final int MAX_BATCH = 1024;
  /** A message costs both ends as much as dozens of bets do. So a lone request leaves at once, but the next waits this long after it. */
  private static final long BATCH_GAP = Duration.ofMillis(1).toNanos();
  /** How many messages may be decoded while they wait for the loop. */
  private static final int READ_AHEAD = 16;

  private final Loop loop;
  private final Carrier<Q, R> carrier;
  private final Runnable onAnswers;
  private final ClientCall<Q, R> call;
  private final Map<Long, Attempt> waiting = new HashMap<>();
  /** Their tags run up to {@link #lastTag}. */
  private final List<Attempt> unsent = new ArrayList<>();
  private long lastTag;
  private long sentAt = -BATCH_GAP;
  /** When it last gave an answer, or began to owe one. */
  private long silentSince;
  private boolean answered;
  private boolean ended;

  Stream(Loop loop, Channel channel, Carrier<Q, R> carrier, Runnable onAnswers) {
    this.loop = loop;
    this.carrier = carrier;
    this.onAnswers = onAnswers;
    call = channel.newCall(carrier.method, CallOptions.DEFAULT);
  }

  Stream<Q, R> open() {
    call.start(this, new Metadata());
    call.request(READ_AHEAD);
    watchForSilence();
    return this;
  }

  boolean hasEnded() {
    return ended;
  }

  void send(Attempt attempt) {
    if (waiting.isEmpty()) {
      silentSince = loop.now();
    }
    waiting.put(++lastTag, attempt);
    unsent.add(attempt);
    if (unsent.size() == 1) {
      loop.at(carrier.lane, sentAt + BATCH_GAP, this::flush);
    } else if (unsent.size() == MAX_BATCH) {
      flush();
    }
  }

  @Override
  public void onMessage(R answers) {
    loop.run(() -> {
      answered = true;
      silentSince = loop.now();
      onAnswers.run();
      call.request(1);
      carrier.deliver(answers, waiting);
    });
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    loop.run(() -> {
      // If the token was refused before any answer, no item was processed. After any other end they are undecided, whatever its code.
      boolean refused = !answered && HomewardException.ifFinal(status).filter(e -> e.failure() == Failure.DENIED).isPresent();
      String why = "the stream ended with " + status.getCode() + ": " + status.getDescription();
      end(refused ? status : Status.UNAVAILABLE.withDescription(why).withCause(status.getCause()), trailers);
    });
  }

  private void flush() {
    if (!ended && !unsent.isEmpty()) {
      sentAt = loop.now();
      call.sendMessage(carrier.batch(unsent, lastTag - unsent.size() + 1));
    }
    unsent.clear();
  }

  /** A node answers every item, so a stream that owes some and has long been silent is lost. */
  private void watchForSilence() {
    long now = loop.now();
    long lostAt = (waiting.isEmpty() ? now : silentSince) + Attempt.TIMEOUT.toNanos();
    if (now >= lostAt) {
      end(Status.UNAVAILABLE.withDescription("the stream had no answer for " + Attempt.TIMEOUT.toMillis() + " ms"), new Metadata());
    } else if (!ended) {
      loop.at(carrier.lane, lostAt, this::watchForSilence);
    }
  }

  private void end(Status status, Metadata trailers) {
    ended = true;
    call.cancel("the stream has ended", null);
    List<Attempt> left = List.copyOf(waiting.values());
    waiting.clear();
    Reply<?> reply = new Reply<>(null, status, trailers);
    left.forEach(attempt -> attempt.end(reply));
  }
}
