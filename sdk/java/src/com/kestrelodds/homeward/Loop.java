package com.kestrelodds.homeward;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * The one thread on which a client's calls and endpoints change, so that they need no locks. It never runs a caller's code.
 *
 * <p>A turn runs the tasks that were waiting, and then the timers that were due as it began. So a client that is behind reads
 * the answers that have come before it takes a node for silent. The tasks and timers of stops go ahead of all others.
 */
final class Loop {
  /** To be woken costs as much as several bets do. So after a turn of so many tasks, the next waits until the nap is over. */
  private static final int TASKS_OF_BUSY_TURN = 4;
  private static final long NAP = Duration.ofMillis(1).toNanos() / 2;
  private static final Runnable END_OF_TURN = () -> { };

  /** A task that waits for its time. To cancel it only empties it, since nearly all are cancelled and soon due. */
  static final class Timer implements Comparable<Timer> {
    private final long due;
    private Runnable task;

    Timer(long due, Runnable task) {
      this.due = due;
      this.task = task;
    }

    void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Timer other) {
      return Long.compare(due, other.due);
    }
  }

  private final long start = System.nanoTime();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> tasksOfStops = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers = new PriorityQueue<>();
  private final Queue<Timer> timersOfStops = new PriorityQueue<>();
  private final Thread thread = new Thread(this::takeTurns, "homeward-loop");
  /** Whether a new task must wake it. */
  private volatile boolean asleep;
  private volatile boolean stopped;

  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  /** In nanoseconds, and never negative. */
  long now() {
    return System.nanoTime() - start;
  }

  void run(Runnable task) {
    run(Lane.STREAMS, task);
  }

  void run(Lane lane, Runnable task) {
    if (stopped) {
      return;
    }
    (lane == Lane.STOPS ? tasksOfStops : tasks).add(task);
    if (asleep || lane == Lane.STOPS) {
      asleep = false;
      LockSupport.unpark(thread);
    }
  }

  /** Only the loop's own thread may call this. */
  Timer at(Lane lane, long due, Runnable task) {
    Timer timer = new Timer(due, task);
    (lane == Lane.STOPS ? timersOfStops : timers).add(timer);
    return timer;
  }

  /** Drops every task and timer, those that are given later too. */
  void stop() {
    stopped = true;
  }

  private void takeTurns() {
    while (!stopped) {
      long began = now();
      if (turn(began) >= TASKS_OF_BUSY_TURN) {
        LockSupport.parkNanos(began + NAP - now());
        continue;
      }
      asleep = true;
      if (tasks.isEmpty() && tasksOfStops.isEmpty() && !stopped) {
        LockSupport.parkNanos(Math.min(nextDue(timers), nextDue(timersOfStops)) - now());
      }
      asleep = false;
    }
    tasks.clear();
    timers.clear();
  }

  private int turn(long began) {
    tasks.add(END_OF_TURN);
    int count = 0;
    for (Runnable task = tasks.poll(); task != END_OF_TURN; task = tasks.poll(), count++) {
      serveStops();
      runTask(task);
    }
    serveStops();
    while (nextDue(timers) <= began) {
      runTask(timers.remove().task);
      serveStops();
    }
    return count;
  }

  private void serveStops() {
    for (Runnable task = tasksOfStops.poll(); task != null; task = tasksOfStops.poll()) {
      runTask(task);
    }
    while (nextDue(timersOfStops) < Long.MAX_VALUE && nextDue(timersOfStops) <= now()) {
      runTask(timersOfStops.remove().task);
    }
  }

  /** It first drops the timers that were cancelled, so that none of them wakes the thread. */
  private static long nextDue(Queue<Timer> queue) {
    while (!queue.isEmpty() && queue.peek().task == null) {
      queue.remove();
    }
    return queue.isEmpty() ? Long.MAX_VALUE : queue.peek().due;
  }

  /** One task's failure must not leave every other call without an answer. */
  private void runTask(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
