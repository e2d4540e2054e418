package com.kestrelodds.homeward;

/**
 * Keeps hedges to a tenth of the calls while the first node is answering others. There the trouble
 * is a slow shard, and a second copy of each request would turn its stall into an overload.
 */
final class HedgeBudget {
  private static final int CALLS_PER_HEDGE = 10;
  private static final int MAX_CALLS = 1000;

  private int calls = MAX_CALLS;

  void earn() {
    calls = Math.min(calls + 1, MAX_CALLS);
  }

  boolean spend() {
    if (calls < CALLS_PER_HEDGE) {
      return false;
    }
    calls -= CALLS_PER_HEDGE;
    return true;
  }
}
