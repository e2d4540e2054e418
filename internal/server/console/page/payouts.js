// Paying out a whole market. This follows the Go SDK's transfers.go and void.go, which give the reasons.
// Either may finish a void that the other began, so they must agree on every key and amount.

import { money, outcomeWords } from "./dom.js";
import { ask, attempt, Failure, newRequestId, persist } from "./session.js";

const header = "account,request_id,amount";
const line = /^((?:north|south)\.[\w-]{1,48}|[\w-]{1,64}),([\w-]{1,64}),([1-9]\d{0,18})$/;
const maxAmount = 2n ** 63n - 1n;

const pageSize = 1000;
const batchSize = 3000;
// Over HTTP/1.1 a browser opens six connections to a host, and the view needs one.
const callsAtOnce = 5;
// Any other error of one write is undecided.
const finalCodes = ["ERROR_CODE_INVALID_ARGUMENT", "ERROR_CODE_ALREADY_EXISTS"];

const keyOf = ({ account, requestId }) => `${account},${requestId}`;
const funded = ({ account }) => account.includes(".");
const accepted = ({ outcome }) => outcome === "OUTCOME_ACCEPTED";

export const sum = (payouts) => payouts.reduce((total, { amount }) => total + BigInt(amount), 0n);

export const readMarket = (signal, market, after = 0, limit = 0) =>
  ask(signal, "MarketService/ReadMarket", { market, after: String(after), limit });

// parsePayouts checks a whole file, so that a mistake near its end is found before any money moves.
export function parsePayouts(market, text) {
  // No valid field holds a comma or a quote, so quotes around one mean nothing.
  const lines = text.split(/\r?\n/).map((row) => row.replace(/(^|,)"([^",]*)"(?=,|$)/g, "$1$2"));
  if (lines[0] !== header) throw new Error(`The file's first line must be ${header}.`);
  const lineOf = new Map();
  return lines.flatMap((row, i) => {
    if (i === 0 || row === "") return [];
    const [, account, requestId, amount] = line.exec(row) ?? [];
    if (!account || BigInt(amount) > maxAmount) throw new Error(`Line ${i + 1} is not valid. Write it like north.ana,win-2,2500.`);
    const key = keyOf({ account, requestId });
    if (lineOf.has(key)) throw new Error(`Line ${i + 1} has the account and request id of line ${lineOf.get(key)}. Give each its own request id.`);
    lineOf.set(key, i + 1);
    return { market, account, requestId, amount };
  });
}

// payOutAll sends nothing unless the escrow covers the payouts that have not been made yet.
export async function payOutAll(signal, market, payouts, progress) {
  const head = await readMarket(signal, market);
  if (!shortfall(payouts, head)) return sendAll(signal, payouts, progress);

  const paid = new Map(); // "0" for a key that was rejected or aborted.
  await readRecords(signal, market, head, progress, (record) => {
    if (record.payout) paid.set(keyOf(record), accepted(record) ? record.amount : "0");
  });
  const short = shortfall(payouts.filter((payout) => !paid.has(keyOf(payout))), head);
  if (short) throw new Error(`Nothing was sent, because the escrow is too small: ${short}.`);
  const { made = [], rest = [] } = Object.groupBy(payouts, (payout) => (paid.get(keyOf(payout)) === payout.amount ? "made" : "rest"));
  return sendAll(signal, rest, progress, made);
}

function shortfall(payouts, { escrow = 0, fundedEscrow = 0 }) {
  for (const [kind, wanted, held] of [
    ["funded", sum(payouts.filter(funded)), BigInt(fundedEscrow)],
    ["plain", sum(payouts.filter((payout) => !funded(payout))), BigInt(escrow) - BigInt(fundedEscrow)],
  ]) {
    if (wanted > held) return `${kind} accounts are still to be paid ${money(wanted)}, and it holds ${money(held)} of their money`;
  }
}

export async function voidMarket(signal, market, progress) {
  const status = "MARKET_STATUS_CLOSED";
  if ((await readMarket(signal, market)).status !== status) {
    await ask(signal, "MarketService/SetMarketStatus", { market, requestId: newRequestId(), status });
  }
  const tally = await sendAll(signal, await planVoid(signal, market, progress), progress);
  const { escrow = 0 } = await readMarket(signal, market);
  return { ...tally, left: BigInt(escrow) };
}

// planVoid pays back each account's bets, newest first, until it is owed nothing.
async function planVoid(signal, market, progress) {
  const bets = [];
  const owed = new Map();
  const usedKeys = new Set();
  const owe = (account, amount) => owed.set(account, (owed.get(account) ?? 0n) + amount);
  await readRecords(signal, market, await readMarket(signal, market), progress, (record) => {
    const { account, position, payout, bet } = record;
    if (payout) usedKeys.add(keyOf(record));
    if (payout && accepted(record)) owe(account, -BigInt(record.amount));
    if (bet && accepted(record)) {
      owe(account, BigInt(record.liability));
      bets.push({ account, requestId: `void-${position}`, liability: BigInt(record.liability) });
    }
  });
  for (const [account, amount] of owed) {
    if (amount >= 0n) continue;
    throw new Error(`Nobody was paid, because ${account} has had ${money(-amount)} more than it staked. ` +
      "The market is closed: decide who gets what is left, and pay it out from a file.");
  }
  return bets.reverse().flatMap(({ account, requestId, liability }) => {
    const amount = liability < owed.get(account) ? liability : owed.get(account);
    if (amount === 0n || usedKeys.has(keyOf({ account, requestId }))) return [];
    owe(account, -amount);
    return { market, account, requestId, amount: String(amount) };
  });
}

// readRecords visits a market's records in order, up to head's position.
async function readRecords(signal, market, head, progress, visit) {
  const total = Number(head.position);
  for (let read = 0; read < total;) {
    const pages = [];
    for (let after = read; after < total && pages.length < callsAtOnce; after += pageSize) {
      pages.push(readMarket(signal, market, after, Math.min(total - after, pageSize)));
    }
    for (const { records = [] } of await Promise.all(pages)) {
      if (records.length !== Math.min(total - read, pageSize)) throw new Error(`The page after position ${read} is short. Try again.`);
      records.forEach((record) => visit(record));
      read += records.length;
    }
    progress(read, total, "records read");
  }
}

// sendAll's tally includes the payouts that were made before.
async function sendAll(signal, payouts, progress, made = []) {
  const tally = { total: made.length + payouts.length, accepted: made.length, paid: sum(made), failures: [] };
  let next = 0;
  const sender = async () => {
    while (next < payouts.length) {
      const batch = payouts.slice(next, next + batchSize);
      next += batchSize;
      await sendBatch(signal, batch, tally);
      progress(tally.accepted + tally.failures.length, tally.total, "payouts answered");
    }
  };
  // Once one sender fails the others take no more, and all are awaited, so that nothing is sent after the news.
  const stop = (error) => {
    next = payouts.length;
    return error;
  };
  const errors = await Promise.all(Array.from({ length: callsAtOnce }, () => sender().catch(stop)));
  if (errors.some(Boolean)) throw errors.find(Boolean);
  return tally;
}

// sendBatch sends again those payouts that are undecided, until none is.
function sendBatch(signal, batch, tally) {
  return persist(signal, async () => {
    const { answers } = await attempt("AccountService/WriteBatch", { writes: batch.map((payOut) => ({ payOut })) });
    const undecided = [];
    answers.forEach(({ record, error }, i) => {
      if (error && !finalCodes.includes(error.code)) {
        undecided.push(batch[i]);
      } else if (error || !accepted(record)) {
        tally.failures.push(`${keyOf(batch[i])}: ${error?.message ?? outcomeWords(record)}`);
      } else {
        tally.accepted++;
        tally.paid += BigInt(record.amount);
      }
    });
    batch = undecided;
    if (batch.length > 0) throw new Failure({ code: "unavailable", message: `${money(batch.length)} payouts are undecided` });
  });
}
