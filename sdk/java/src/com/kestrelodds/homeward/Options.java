package com.kestrelodds.homeward;

import java.time.Duration;

/** Adjusts a client. Each method returns a changed copy. */
public final class Options {
  private static final Duration LONGEST = Duration.ofMillis(Integer.MAX_VALUE);

  public static final Options DEFAULTS = new Options(null, Duration.ofSeconds(30), Duration.ofMillis(120), 50_000);

  final Region region;
  final Duration patience;
  final Duration hedgeAfter;
  final int maxInFlight;

  private Options(Region region, Duration patience, Duration hedgeAfter, int maxInFlight) {
    this.region = region;
    this.patience = inRange("patience", patience);
    this.hedgeAfter = inRange("hedgeAfter", hedgeAfter);
    this.maxInFlight = maxInFlight;
    if (maxInFlight <= 0) {
      throw new IllegalArgumentException("maxInFlight is " + maxInFlight + ": it must be above 0");
    }
  }

  /** Where this program runs, and so where its requests enter. By default each enters at its market's home. */
  public Options withRegion(Region region) {
    return new Options(region, patience, hedgeAfter, maxInFlight);
  }

  /** How long a request is tried. Default 30 s. */
  public Options withPatience(Duration patience) {
    return new Options(region, patience, hedgeAfter, maxInFlight);
  }

  /** How long a region may be silent before the other is tried too, beyond the round trip to the nearest node. Default 120 ms. */
  public Options withHedgeAfter(Duration hedgeAfter) {
    return new Options(region, patience, hedgeAfter, maxInFlight);
  }

  /** Bounds the calls that have no result yet. Beyond it a call fails at once, as {@code BUSY}, but for 10,000 stops. Default 50,000. */
  public Options withMaxInFlight(int maxInFlight) {
    return new Options(region, patience, hedgeAfter, maxInFlight);
  }

  Region firstFor(String market) {
    return region == null ? Region.homeOf(market) : region;
  }

  private static Duration inRange(String name, Duration value) {
    if (value.compareTo(Duration.ZERO) <= 0 || value.compareTo(LONGEST) > 0) {
      throw new IllegalArgumentException(name + " is " + value + ": it must be above 0, and at most " + LONGEST);
    }
    return value;
  }
}
