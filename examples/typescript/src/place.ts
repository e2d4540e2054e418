import { randomUUID } from "node:crypto";
import { Code, ConnectError } from "@connectrpc/connect";
import { Outcome, Reason, type Record } from "./gen/homeward/v1/record_pb.js";
import { type Homeward, type Terms, undecided } from "./homeward.js";

// How long a bettor waits for a bet before it is resolved instead.
const patienceMs = 400;

// Tells the bettor what became of a bet. If this program crashes first, no money
// is stranded: Homeward either accepts the bet or refunds it.
export async function place(homeward: Homeward, market: string, account: string, terms: Terms): Promise<void> {
  const key = { market, account, requestId: randomUUID() };
  let record: Record;
  try {
    record = await homeward.placeBet(key, terms, patienceMs);
  } catch (error) {
    if (!undecided(error)) throw error; // This was the only attempt, and it recorded nothing.
    // Silence is not a no. A bettor who was told so would bet again, and might be charged twice.
    console.log(`${key.requestId} in-doubt`);
    record = await homeward.resolveBet(key);
  }
  const outcome = record.outcome === Outcome.REJECTED ? Reason[record.reason] : Outcome[record.outcome];
  console.log(`${key.requestId} ${outcome.toLowerCase()} liability=${record.liability}${await describeFunds(homeward, account)}`);
}

// Has nothing to say of a plain account, or of one that has had no deposit. Money is a bigint: a number cannot hold 64 bits.
async function describeFunds(homeward: Homeward, account: string): Promise<string> {
  if (!account.includes(".")) return "";
  try {
    const { balance, held } = await homeward.readAccount(account);
    return ` balance=${balance} held=${held}`;
  } catch (error) {
    if (ConnectError.from(error).code === Code.NotFound) return "";
    throw error;
  }
}
