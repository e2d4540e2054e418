/** Well above the 600 ms of a satellite's link. An answer that takes longer was held up by something else. */
const longestRoundTripMs = 1000;
/** How long a measurement stands against longer ones, so that a path may grow. */
const roundTripLastsMs = 30_000;
/** A new connection may need four round trips to open and ask, and eight for TCP's slow start. */
const tripsToFirstPage = 12;

/**
 * The shortest recent time in which a node has answered. A busy node's slow answers
 * therefore lengthen no time-out, which would only keep the client with it.
 */
export class RoundTrip {
  /** Nothing until it is known. */
  ms?: number;
  private at = 0;

  note(askedAt: number, now: number): void {
    const took = Math.min(now - askedAt, longestRoundTripMs);
    if (this.ms !== undefined && took > this.ms && now - this.at < roundTripLastsMs) return;
    this.ms = took;
    this.at = now;
  }
}

/** The round trips to the nearest and the farthest of the nodes that answer. */
export class Distance {
  readonly nearestMs: number;
  private readonly farthestMs: number;

  constructor(roundTripsMs: number[]) {
    this.farthestMs = Math.max(0, ...roundTripsMs);
    this.nearestMs = Math.min(this.farthestMs, ...roundTripsMs);
  }

  /** Lengthens a wait that may include a new connection's first page of the feed. */
  orFirstPage(waitMs: number): number {
    return Math.max(waitMs, tripsToFirstPage * this.farthestMs);
  }
}
