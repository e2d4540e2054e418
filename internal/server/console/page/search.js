// Finding the records of a key: its bet, and any cancel, release or payout that has the same request id.
// It uses GetBet, which changes nothing.

import { $, fill, html, icon } from "./dom.js";
import { call, Failure } from "./session.js";

const patienceMs = 8000;

// plain turns OUTCOME_ACCEPTED into "accepted".
const plain = (value) => value.split("_").slice(1).join(" ").toLowerCase();

// Money is a 64-bit count of minor units, so it must never pass through a Number.
const money = (units = "0") => BigInt(units).toLocaleString("en");

const odds = (price) => `${Math.floor(price / 100)}.${String(price % 100).padStart(2, "0")}`;

const headline = (level, text) => html("p", { class: "short" }, icon(level), text);

const kinds = { RECORD_KIND_BET: "Bet", RECORD_KIND_CANCEL: "Cancel", RECORD_KIND_RELEASE: "Release", RECORD_KIND_PAYOUT: "Payout" };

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
    more.cause && ["Cause", plain(more.cause)],
    more.amount && ["Amount", `${money(more.amount)} minor units`],
    more.cause && ["Remaining", `${money(more.remaining)} minor units`],
    ["Position", `${position}, in epoch ${epoch}`],
    ["Decided", decidedAt],
  ].filter(Boolean);
  return [
    headline(outcome === "OUTCOME_ACCEPTED" ? "well" : "warning", `${kinds[kind]} ${plain(outcome)}${reason ? `: ${plain(reason)}` : ""}`),
    html("dl", {}, rows.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)])),
  ];
}

function explain(error) {
  if (error.code === "not_found") {
    return [headline("blind", "No record yet"), html("p", {}, "This is never final: the bet may be on its way. ", html("code", {}, "homeward bet resolve"), " settles it.")];
  }
  return [headline("warning", "Could not look"), html("p", {}, error instanceof Failure ? error.message : "This node does not answer.")];
}

// Each kind has its own keys, so a request id may name a record of each.
async function lookUp(key) {
  const ask = (kind) => call("homeward.v1.BetService/GetBet", patienceMs, { ...key, kind });
  const answers = await Promise.allSettled(Object.keys(kinds).map(ask));
  const found = answers.flatMap(({ value }) => (value ? describe(value.record) : []));
  const failed = answers.find(({ reason }) => reason && reason.code !== "not_found");
  if (failed) return [...found, ...explain(failed.reason)];
  return found.length > 0 ? found : explain(answers[0].reason);
}

let newest = 0;

$("search").addEventListener("submit", async (event) => {
  event.preventDefault();
  const [market, account, requestId] = ["market", "account", "request-id"].map((id) => $(id).value.trim());
  const mine = ++newest;
  fill($("record"), headline("mending", "Looking…"));
  const shown = await lookUp({ market, account, requestId });
  if (mine === newest) fill($("record"), shown);
});
$("search").addEventListener("reset", () => newest++);
