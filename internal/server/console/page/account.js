// A funded account: its statement, a deposit, and freezing it.

import { $, betWords, facts, headline, html, money, outcomeWords, plain, title } from "./dom.js";
import { amount, described, Desk, unlessMissing } from "./desk.js";
import { ask, newRequestId } from "./session.js";

const [open, frozen] = ["ACCOUNT_STATUS_OPEN", "ACCOUNT_STATUS_FROZEN"];
const outgoing = ["ENTRY_KIND_DEBIT", "ENTRY_KIND_WITHDRAWAL"];

function what({ kind, status, bet }) {
  if (kind === "ENTRY_KIND_STATUS_CHANGE") return status === frozen ? "Freeze" : "Unfreeze";
  return kind === "ENTRY_KIND_DEBIT" && bet ? `Debit to ${betWords(bet)}` : title(plain(kind));
}

export const accountDesk = new Desk("account", {
  read: (signal, account, after, limit) =>
    ask(signal, "AccountService/ReadAccount", { account, after: String(after), limit }).catch(unlessMissing),

  head(name, reading) {
    $("freeze").textContent = reading?.status === frozen ? "Unfreeze" : "Freeze";
    $("deposit-id").value ||= newRequestId();
    if (!reading) return [headline("blind", `${name} was never opened`), html("p", {}, "Check the name. A deposit or a freeze would open it.")];
    return [
      headline(reading.status === frozen ? "warning" : "well", `${name} is ${plain(reading.status)}`),
      facts([["Balance", money(reading.balance)], ["Held", money(reading.held)]]),
    ];
  },

  headings: ["Position", "Entry", "Outcome", "Amount", "Balance"],
  lines: ({ entries = [] }) => entries.map((e) => [
    money(e.position),
    described(what(e), e.market, e.requestId, e.askedBy && `by ${e.askedBy}`),
    outcomeWords(e),
    amount(outgoing.includes(e.kind) ? "−" : "+", e.amount, e.outcome),
    money(e.balance),
  ]),
});

const news = (entry) => headline(entry.outcome === "OUTCOME_ACCEPTED" ? "well" : "warning",
  `${what(entry)}${entry.amount ? ` of ${money(entry.amount)}` : ""} ${outcomeWords(entry)}, at position ${money(entry.position)}`);

// The request id stays in the form until the deposit is decided, so that pressing again is a retry.
$("deposit").addEventListener("submit", (event) => {
  event.preventDefault();
  const deposit = { account: accountDesk.name, requestId: $("deposit-id").value.trim(), amount: $("deposit-amount").value };
  accountDesk.act(async (signal) => {
    const { entry } = await ask(signal, "AccountService/Deposit", deposit);
    $("deposit").reset();
    return news(entry);
  });
});

// An unfreeze names the version on the page, so it cannot undo a freeze that the operator has not seen.
$("freeze").addEventListener("click", () => {
  const { name, reading } = accountDesk;
  const change = reading?.status === frozen ? { status: open, accountVersion: reading.version } : { status: frozen };
  accountDesk.act(async (signal) => {
    const { entry } = await ask(signal, "AccountService/SetAccountStatus", { account: name, requestId: newRequestId(), ...change });
    return news(entry);
  });
});
