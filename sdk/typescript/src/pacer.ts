const stepsPerTurn = 32;

/**
 * Lets calls take only a few steps in each turn of the event loop, so that answers are read between them.
 *
 * Otherwise a backlog is sent in one turn, which lasts for seconds. Every timer then takes the client's own delay for
 * the nodes' silence: each call is hedged, each connection dropped, and the backlog sent again, with nothing ever read.
 */
export class Pacer {
  private readonly waiting = new Set<() => void>();
  private stepsLeft = stepsPerTurn;

  /** Takes the step now if this turn has room, and otherwise after those that are waiting. */
  run(step: () => void): void {
    if (this.stepsLeft === 0) {
      this.waiting.add(step);
      return;
    }
    if (this.stepsLeft-- === stepsPerTurn) setImmediate(() => this.nextTurn());
    step();
  }

  cancel(step: () => void): void {
    this.waiting.delete(step);
  }

  private nextTurn(): void {
    this.stepsLeft = stepsPerTurn;
    for (const step of this.waiting) {
      if (this.stepsLeft === 0) return;
      this.waiting.delete(step);
      this.run(step);
    }
  }
}
