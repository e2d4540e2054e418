/** More than any program has memory for. */
const maxSlots = 2 ** 26;
/** This keeps a ticket within the whole numbers that a float holds. */
const maxUses = 2 ** 26;

/**
 * Holds things that come and go at a high rate. A Map would be rebuilt all the time, and V8 links each of its old tables to the next.
 * So all that had passed through it would outlive the young generation, and the collector's pauses would be several times as long.
 */
export class Slots<T> {
  protected readonly things: (T | undefined)[] = [];
  /** A ticket is the number of a slot, plus `maxSlots` for each time that it was used before. So an old one takes nothing. */
  private readonly tickets: number[] = [];
  private readonly free: number[] = [];

  get size(): number {
    return this.things.length - this.free.length;
  }

  /** Returns the ticket that takes it out again. */
  put(thing: T): number {
    const slot = this.free.pop() ?? this.things.length;
    const last = this.tickets[slot];
    const ticket = last === undefined ? slot : (last + maxSlots) % (maxSlots * maxUses);
    this.things[slot] = thing;
    this.tickets[slot] = ticket;
    return ticket;
  }

  take(ticket: number): T | undefined {
    const slot = this.slotOf(ticket);
    const thing = this.things[slot];
    if (thing === undefined || this.tickets[slot] !== ticket) return undefined;
    this.things[slot] = undefined;
    this.free.push(slot);
    return thing;
  }

  takeAll(): T[] {
    return this.tickets.flatMap((ticket) => this.take(ticket) ?? []);
  }

  protected slotOf(ticket: number): number {
    return ticket - Math.floor(ticket / maxSlots) * maxSlots;
  }
}
