import { setImmediate as nextTurn } from "node:timers/promises";

const shortestSliceMs = 4;
/** A slice may last this share of what the rest of the last turn took. So a program with long turns gets as much done in a second. */
const shareOfTurn = 1 / 4;

/**
 * Gives the client's bulk work a slice of each turn of the event loop: single calls to make, and pages and answers to decode.
 *
 * A backlog would otherwise be done in one turn that lasts for seconds, and a suspension needs several turns for its answer.
 */
export class Pacer {
  /** Work that is under way comes before calls that would add to it. */
  private readonly underWay = new Set<() => void>();
  private readonly fresh = new Set<() => void>();
  private running = false;

  /** Takes the step now if none is waiting, and otherwise in its turn. */
  begin(step: () => void): void {
    this.fresh.add(step);
    void this.run();
  }

  /** What follows an await of this is a step, ahead of all that `begin` was given. */
  turn(): Promise<void> {
    return new Promise((resolve) => {
      this.underWay.add(resolve);
      void this.run();
    });
  }

  cancel(step: () => void): void {
    this.fresh.delete(step);
  }

  private async run(): Promise<void> {
    if (this.running) return;
    this.running = true;
    for (let sliceMs = shortestSliceMs; this.underWay.size + this.fresh.size > 0;) {
      await this.work(performance.now() + sliceMs);
      const pausedAt = performance.now();
      await nextTurn();
      sliceMs = Math.max(shareOfTurn * (performance.now() - pausedAt), shortestSliceMs);
    }
    this.running = false;
  }

  /** Fresh calls get one step even in a slice that the others fill, so that none waits for ever. */
  private async work(until: number): Promise<void> {
    for (const line of [this.underWay, this.fresh]) {
      for (const step of line) {
        line.delete(step);
        step();
        await new Promise((resolve) => process.nextTick(resolve)); // Most of a step's work is in promises, which all run before this.
        if (performance.now() >= until) break;
      }
    }
  }
}
