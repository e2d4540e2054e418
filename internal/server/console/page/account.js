// Finding a funded account, and the end of its statement. It uses ReadAccount, which changes nothing.

import { html, table } from "./dom.js";
import { couldNotLook, facts, headline, money, onSubmit, patienceMs, plain } from "./lookup.js";
import { call } from "./session.js";

const shownEntries = 20;

const outgoing = ["ENTRY_KIND_WITHDRAWAL", "ENTRY_KIND_DEBIT", "ENTRY_KIND_REVERSAL"];

// movement signs what moved, and brackets what was only asked for.
function movement({ kind, amount, outcome }) {
  if (!amount) return "";
  if (outcome !== "OUTCOME_ACCEPTED") return `(${money(amount)})`;
  return `${outgoing.includes(kind) ? "−" : "+"}${money(amount)}`;
}

function what({ kind, status, limit }) {
  if (limit) return `set ${plain(limit.kind, 2)} limit for a ${plain(limit.period, 2)} to ${limit.amount === undefined ? "none" : money(limit.amount)}`;
  return status ? `set ${plain(status, 2)}` : plain(kind, 2);
}

const row = (e) => [
  e.position,
  e.decidedAt,
  [what(e), e.askedBy && `, by ${e.askedBy}`, e.rebuilt && ", rebuilt after a loss"],
  e.market,
  e.requestId,
  `${plain(e.outcome)}${e.reason ? `: ${plain(e.reason)}` : ""}`,
  movement(e),
  e.debt ? `owing ${money(e.debt)}` : money(e.balance),
];

const describe = (name, { status, version, balance, held, debt, opened, position, entries = [] }) => [
  headline(status === "ACCOUNT_STATUS_OPEN" ? "well" : "warning", `${name} is ${plain(status, 2)}`),
  facts([
    ["Balance", `${money(balance)} minor units`],
    ["Held", `${money(held)} minor units`],
    debt && ["Debt", `${money(debt)} minor units`],
    !opened && ["Deposits", "none yet, so a payout to it is rejected"],
    ["Version", version],
    ["Entries", position],
  ]),
  table(["Position", "Decided", "Entry", "Market", "Request id", "Outcome", "Amount", "Balance"], entries.toReversed().map(row)),
];

onSubmit("account-search", "statement", async ([account]) => {
  const read = (page) => call("homeward.v1.AccountService/ReadAccount", patienceMs, { account, ...page });
  try {
    const older = BigInt((await read({})).position) - BigInt(shownEntries);
    return describe(account, await read({ after: String(older > 0n ? older : 0n), limit: shownEntries }));
  } catch (error) {
    if (error.code !== "not_found") return couldNotLook(error);
    return [headline("blind", "No such account"), html("p", {}, "Its first deposit opens it. Capitals count in a name.")];
  }
});
