import { type Bet, type Homeward, HomewardError, InDoubtError, type Key, Outcome, type Record, Side } from "@kestrel-odds/homeward";

export type Terms = Pick<Bet, "side" | "selection" | "price" | "stake">;

// How long a bettor waits for a bet before the wallet resolves it instead.
const patienceMs = 400;

// One account's money, as bigint: a number cannot hold 64 bits. In your system, reserve and
// settle are each one database transaction, and after a crash you resolve every hold that is left.
export class Wallet {
  private readonly holds = new Map<string, bigint>(); // Money that a bet may or may not have taken.
  private readonly settled = new Set<string>(); // Keys whose hold has ended. None is ever reserved again.
  private staked = 0n; // Money that accepted bets took.

  constructor(
    private readonly homeward: Homeward,
    private readonly account: string,
    private available: bigint,
  ) {}

  // Returns once the bet's money is either staked or available again. After an error it may still be held.
  // The request id is the slip's, so both clicks of a double click have the same.
  async bet(market: string, requestId: string, terms: Terms): Promise<void> {
    // The key is stored before the bet is sent, so that no crash can leave a bet that we do not know of.
    const key = { market, account: this.account, requestId };
    if (!this.reserve(key, liability(terms))) return;

    let record: Record;
    try {
      ({ record } = await this.homeward.placeBet({ ...key, bet: terms }, { patienceMs }));
    } catch (error) {
      if (error instanceof HomewardError) this.settle(key, "failed", 0n); // It recorded nothing.
      if (!(error instanceof InDoubtError)) throw error;
      // Silence is not a no. To free the money now could let it be spent twice.
      this.show(key, "in-doubt");
      record = await this.resolve(key);
    }
    this.settle(key, Outcome[record.outcome].toLowerCase(), record.liability);
  }

  // Learns a bet's fate. If it has none yet, the key is aborted, and the bet can never get in.
  private async resolve(key: Key): Promise<Record> {
    for (;;) {
      try {
        return (await this.homeward.resolveBet(key)).record;
      } catch (error) {
        if (!(error instanceof InDoubtError)) throw error; // The hold stays until the key is resolved.
      }
    }
  }

  private reserve(key: Key, amount: bigint): boolean {
    if (this.holds.has(nameOf(key)) || this.settled.has(nameOf(key))) {
      this.show(key, "repeated"); // A second click. The first has the bet in hand, and its money.
      return false;
    }
    if (amount > this.available) {
      this.show(key, "no-funds");
      return false;
    }
    this.available -= amount;
    this.holds.set(nameOf(key), amount);
    this.show(key, "reserved");
    return true;
  }

  // Ends a hold. A record's liability is what it took: nothing, unless it was accepted.
  private settle(key: Key, outcome: string, taken: bigint): void {
    const held = this.holds.get(nameOf(key));
    if (held === undefined) return; // The same record may come twice, and must count once.
    this.holds.delete(nameOf(key));
    this.settled.add(nameOf(key));
    this.available += held - taken;
    this.staked += taken;
    this.show(key, outcome);
  }

  private show(key: Key, what: string): void {
    const held = [...this.holds.values()].reduce((sum, amount) => sum + amount, 0n);
    console.log(`${key.requestId} ${what.padEnd(8)} available=${this.available} held=${held} staked=${this.staked}`);
  }
}

// A wallet has one account, so this names a key.
function nameOf({ market, requestId }: Key): string {
  return `${market}/${requestId}`;
}

// The most that a bet can lose.
function liability({ side, price, stake }: Terms): bigint {
  return side === Side.BACK ? stake : (stake * BigInt(price - 100) + 99n) / 100n;
}
