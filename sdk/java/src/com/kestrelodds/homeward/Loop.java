package com.kestrelodds.homeward;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The one thread on which a client's calls and endpoints change, so that they need no locks. It never runs a caller's code.
 * The tasks of stops go ahead of all others that wait.
 */
final class Loop {
  private final long start = System.nanoTime();
  private final Queue<Runnable> ofStops = new ConcurrentLinkedQueue<>();
  private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
      1, new ThreadFactoryBuilder().setDaemon(true).setNameFormat("homeward-loop").build(), new ThreadPoolExecutor.DiscardPolicy()) {
    @Override
    protected void beforeExecute(Thread self, Runnable next) {
      for (Runnable task = ofStops.poll(); task != null; task = ofStops.poll()) {
        task.run();
      }
    }
  };

  Loop() {
    thread.setRemoveOnCancelPolicy(true);
  }

  /** In nanoseconds, and never negative. */
  long now() {
    return System.nanoTime() - start;
  }

  void run(Runnable task) {
    thread.execute(task);
  }

  void run(Lane lane, Runnable task) {
    if (lane == Lane.STOPS) {
      ofStops.add(new FutureTask<Void>(task, null)); // Like any other task, it then cannot end the thread.
      thread.execute(() -> { });
    } else {
      run(task);
    }
  }

  Future<?> after(Lane lane, long nanos, Runnable task) {
    if (lane != Lane.STOPS) {
      return thread.schedule(task, nanos, TimeUnit.NANOSECONDS);
    }
    // The thread's own timers wait behind every task that was given before they were due.
    FutureTask<Void> timer = new FutureTask<>(task, null);
    CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, due -> run(lane, due)).execute(timer);
    return timer;
  }

  /** Drops every task, those that are given later too. */
  void stop() {
    thread.shutdownNow();
  }
}
