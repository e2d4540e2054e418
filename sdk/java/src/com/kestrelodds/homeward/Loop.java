package com.kestrelodds.homeward;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The one thread on which a client's calls and endpoints change, so that they need no locks. It never runs a caller's code. */
final class Loop {
  private final long start = System.nanoTime();
  private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
      1, new ThreadFactoryBuilder().setDaemon(true).setNameFormat("homeward-loop").build(), new ThreadPoolExecutor.DiscardPolicy());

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

  Future<?> after(long nanos, Runnable task) {
    return thread.schedule(task, nanos, TimeUnit.NANOSECONDS);
  }

  /** Drops every task, those that are given later too. */
  void stop() {
    thread.shutdownNow();
  }
}
