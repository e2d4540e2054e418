package com.kestrelodds.homeward;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/** The round trips to the nearest and the farthest of the nodes that answer, in nanoseconds. */
final class Distance {
  /** A new connection may need four round trips to open and ask, and eight for TCP's slow start. */
  private static final int TRIPS_TO_FIRST_PAGE = 12;

  final long nearest;
  private final long farthest;

  /**
   * The shortest recent time in which a node has answered. A busy node's slow answers
   * therefore lengthen no time-out, which would only keep the client with it.
   */
  static final class RoundTrip {
    /** Well above the 600 ms of a satellite's link. An answer that takes longer was held up by something else. */
    private static final long LONGEST = Duration.ofSeconds(1).toNanos();
    /** How long a measurement stands against longer ones, so that a path may grow. */
    private static final long LASTS = Duration.ofSeconds(30).toNanos();

    /** Zero until it is known. */
    long nanos;
    private long at;

    void note(long askedAt, long now) {
      long took = Math.min(now - askedAt, LONGEST);
      if (nanos == 0 || took <= nanos || now - at > LASTS) {
        nanos = took;
        at = now;
      }
    }
  }

  Distance(LongStream roundTrips) {
    LongSummaryStatistics known = roundTrips.filter(trip -> trip > 0).summaryStatistics();
    farthest = Math.max(known.getMax(), 0);
    nearest = Math.min(known.getMin(), farthest);
  }

  /** Lengthens a wait that may include a new connection's first page of the feed. */
  long orFirstPage(Duration wait) {
    return Math.max(wait.toNanos(), TRIPS_TO_FIRST_PAGE * farthest);
  }
}
