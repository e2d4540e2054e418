const tickMs = 20;
/** A request and its answer need three or four turns of the event loop, so no hedge is due in fewer than four. */
const longestTickMs = 30;

/**
 * Counts the time in which the client could have heard a node. A long turn of the event loop counts for little.
 *
 * By the real time, a program that is busy would take its own delay for the nodes' silence:
 * each call would be hedged, each connection dropped, and the backlog sent again, with nothing ever read.
 */
export class Clock {
  private countedMs = 0;
  private tickedAt = performance.now();
  private readonly ticker = setInterval(() => {
    this.countedMs = this.now();
    this.tickedAt = performance.now();
  }, tickMs);

  now(): number {
    return this.countedMs + Math.min(performance.now() - this.tickedAt, longestTickMs);
  }

  /** Returns a function that cancels it. */
  after(ms: number, action: () => void): () => void {
    const due = this.now() + ms;
    const check = () => {
      const left = due - this.now();
      if (left < 1) action();
      else timer = setTimeout(check, left);
    };
    let timer = setTimeout(check, ms);
    return () => clearTimeout(timer);
  }

  stop(): void {
    clearInterval(this.ticker);
  }
}
