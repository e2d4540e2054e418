import { Slots } from "./slots.js";

/** Between two looks through the calls. An alarm may be so much late. */
const leastGapMs = 3;
/** Node.js fires a longer timer at once. */
export const longestTimerMs = 2 ** 31 - 1;

/**
 * A client's calls that have no result yet, each with an alarm. Nearly all end before theirs is due, and a timer for
 * each would be a fifth of a bet's cost. So one timer is set for the earliest, and then looks through them all.
 */
export class Agenda<T extends { onAlarm(): void }> extends Slots<T> {
  /** By slot, and by `performance.now`. */
  private readonly dueAt: number[] = [];
  private timer?: NodeJS.Timeout;
  private timerAt = Number.POSITIVE_INFINITY;

  override put(thing: T): number {
    const ticket = super.put(thing);
    this.dueAt[this.slotOf(ticket)] = Number.POSITIVE_INFINITY;
    return ticket;
  }

  /** Replaces the alarm of a call that has not been taken out. */
  setAlarm(ticket: number, at: number): void {
    this.dueAt[this.slotOf(ticket)] = at;
    this.wakeBy(at);
  }

  stop(): void {
    clearTimeout(this.timer);
  }

  private wakeBy(at: number): void {
    if (at >= this.timerAt) return;
    const now = performance.now();
    if (now + leastGapMs >= this.timerAt) return;
    clearTimeout(this.timer);
    this.timerAt = Math.max(at, now + leastGapMs);
    this.timer = setTimeout(() => this.ring(), Math.min(Math.ceil(this.timerAt - now), longestTimerMs));
  }

  private ring(): void {
    const now = performance.now();
    let next = Number.POSITIVE_INFINITY;
    this.timerAt = Number.POSITIVE_INFINITY;
    for (let slot = 0; slot < this.things.length; slot++) {
      if (this.things[slot] === undefined) continue;
      if ((this.dueAt[slot] as number) <= now) this.things[slot]?.onAlarm();
      if (this.things[slot] !== undefined) next = Math.min(next, this.dueAt[slot] as number);
    }
    this.wakeBy(next);
  }
}
