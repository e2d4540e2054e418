package com.kestrelodds.homeward;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Takes one lane's results from the {@link Loop} to the threads that run callers' continuations. To hand over each by itself would
 * wake a thread for each. So one takes them all, and another joins it whenever they have waited, as they do behind one that blocks.
 */
final class Results {
  private static final long PATIENCE = Duration.ofMillis(2).toNanos();

  private final Loop loop;
  private final Lane lane;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  /** Whether a thread has been asked for, and has yet to begin. */
  private final AtomicBoolean askedFor = new AtomicBoolean();
  private final AtomicInteger atWork = new AtomicInteger();
  /** Whether {@link #handOver} is due to run, and whether {@link #watch} is. */
  private boolean due;
  private boolean watched;

  Results(Loop loop, Lane lane) {
    this.loop = loop;
    this.lane = lane;
  }

  void add(Runnable completion) {
    if (lane == Lane.STOPS) {
      lane.callbacks.execute(completion);
      return;
    }
    waiting.add(completion);
    if (!due) {
      due = true;
      loop.at(lane, 0, this::handOver);
    }
  }

  /** Hands over what is left, since the loop is about to stop. */
  void close() {
    for (Runnable completion = waiting.poll(); completion != null; completion = waiting.poll()) {
      lane.callbacks.execute(completion);
    }
  }

  private void handOver() {
    due = false;
    if (atWork.get() == 0) {
      addThread();
    }
    if (!watched) {
      watched = true;
      loop.at(lane, loop.now() + PATIENCE, this::watch);
    }
  }

  private void watch() {
    watched = !waiting.isEmpty();
    if (watched) {
      addThread();
      loop.at(lane, loop.now() + PATIENCE, this::watch);
    }
  }

  private void addThread() {
    if (askedFor.compareAndSet(false, true)) {
      lane.callbacks.execute(this::completeAll);
    }
  }

  private void completeAll() {
    atWork.incrementAndGet();
    askedFor.set(false);
    for (Runnable completion = waiting.poll(); completion != null; completion = waiting.poll()) {
      completion.run(); // A future keeps whatever its continuations throw.
    }
    atWork.decrementAndGet();
  }
}
