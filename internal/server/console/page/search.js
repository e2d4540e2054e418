// Finding the records of a key: its bet, and any cancel, release, payout or reversal that has the same request id.
// It uses GetBet, which changes nothing.

import { html } from "./dom.js";
import { couldNotLook, facts, headline, money, onSubmit, patienceMs, plain } from "./lookup.js";
import { call } from "./session.js";

const odds = (price) => `${Math.floor(price / 100)}.${String(price % 100).padStart(2, "0")}`;

const kinds = {
  RECORD_KIND_BET: "Bet",
  RECORD_KIND_CANCEL: "Cancel",
  RECORD_KIND_RELEASE: "Release",
  RECORD_KIND_PAYOUT: "Payout",
  RECORD_KIND_REVERSAL: "Reversal",
};

// Until an upgrade has ended, the cluster has no reversals, and refuses to look for one.
const meansNone = ["not_found", "failed_precondition"];

function describe({ kind, market, account, requestId, outcome, reason, bet, liability, position, epoch, decidedAt, ...more }) {
  const rows = [
    ["Key", `${market} · ${account} · ${requestId}`],
    bet && ["Bet", `${plain(bet.side)} selection ${bet.selection} at ${odds(bet.price)}`],
    bet && ["Stake", `${money(bet.stake)} minor units`],
    kind === "RECORD_KIND_BET" && ["Liability", `${money(liability)} minor units`],
    more.ref && ["Ref", more.ref],
    more.marketVersion && ["Named version", more.marketVersion],
    more.notAfter && ["Not after", more.notAfter],
    more.betRequestId && ["Of bet", more.betRequestId],
    more.payoutRequestId && ["Of payout", more.payoutRequestId],
    more.cause && ["Cause", plain(more.cause, 2)],
    more.amount && ["Amount", `${money(more.amount)} minor units`],
    more.cause && ["Remaining", `${money(more.remaining)} minor units`],
    ["Position", `${position}, in epoch ${epoch}`],
    ["Decided", decidedAt],
    more.rebuilt && ["Rebuilt", "after a loss, from the account's statement"],
  ];
  return [
    headline(outcome === "OUTCOME_ACCEPTED" ? "well" : "warning", `${kinds[kind]} ${plain(outcome)}${reason ? `: ${plain(reason)}` : ""}`),
    facts(rows),
  ];
}

function explain(error) {
  if (error.code === "not_found") {
    return [headline("blind", "No record yet"), html("p", {}, "This is never final: the bet may be on its way. ", html("code", {}, "homeward bet resolve"), " settles it.")];
  }
  return couldNotLook(error);
}

// Each kind has its own keys, so a request id may name a record of each.
async function lookUp(key) {
  const ask = (kind) => call("homeward.v1.BetService/GetBet", patienceMs, { ...key, kind });
  const answers = await Promise.allSettled(Object.keys(kinds).map(ask));
  const found = answers.flatMap(({ value }) => (value ? describe(value.record) : []));
  const failed = answers.find(({ reason }) => reason && !meansNone.includes(reason.code));
  if (failed) return [...found, ...explain(failed.reason)];
  return found.length > 0 ? found : explain(answers[0].reason);
}

onSubmit("search", "record", ([market, account, requestId]) => lookUp({ market, account, requestId }));
