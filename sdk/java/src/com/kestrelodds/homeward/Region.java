package com.kestrelodds.homeward;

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
    return this == NORTH ? "north" : "south";
  }
}
