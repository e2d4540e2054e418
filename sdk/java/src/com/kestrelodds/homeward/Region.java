package com.kestrelodds.homeward;

import java.util.Locale;

/** One of the two sites that take bets. */
public enum Region {
  NORTH,
  SOUTH;

  static Region homeOf(String market) {
    return market.startsWith("south.") ? SOUTH : NORTH;
  }

  Region other() {
    return this == NORTH ? SOUTH : NORTH;
  }

  String site() {
    return name().toLowerCase(Locale.ROOT);
  }
}
