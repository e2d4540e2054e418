package com.kestrelodds.homeward;

/**
 * Keeps hedges to one call in 32 while the first node is answering others, however long a call has waited. Such a node
 * has a line, and a second copy of each request would double it. Those few show whether the other region is quicker.
 */
final class HedgeBudget {
  private static final int CALLS_PER_HEDGE = 32;
  private static final int MAX_CALLS = 100 * CALLS_PER_HEDGE;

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
