// Finding a bet's record. It uses GetBet, which changes nothing.

import { $, betWords, facts, fill, headline, html, money, outcomeWords } from "./dom.js";
import { call, Failure } from "./session.js";

const patienceMs = 8000;

function describe({ market, account, requestId, outcome, reason, bet, liability, position, epoch, decidedAt }) {
  const rows = [
    ["Key", `${market} · ${account} · ${requestId}`],
    bet && ["Bet", betWords(bet)],
    bet && ["Stake", `${money(bet.stake)} minor units`],
    ["Liability", `${money(liability)} minor units`],
    ["Position", `${position}, in epoch ${epoch}`],
    ["Decided", decidedAt],
  ].filter(Boolean);
  return [
    headline(outcome === "OUTCOME_ACCEPTED" ? "well" : "warning", `Bet ${outcomeWords({ outcome, reason })}`),
    facts(rows),
  ];
}

function explain(error) {
  if (error.code === "not_found") {
    return [headline("blind", "No record yet"), html("p", {}, "This is never final: the bet may be on its way. ", html("code", {}, "homeward bet resolve"), " settles it.")];
  }
  return [headline("warning", "Could not look"), html("p", {}, error instanceof Failure ? error.message : "This node does not answer.")];
}

let newest = 0;

$("search").addEventListener("submit", async (event) => {
  event.preventDefault();
  const [market, account, requestId] = ["market", "account", "request-id"].map((id) => $(id).value.trim());
  const mine = ++newest;
  fill($("record"), headline("mending", "Looking…"));
  const shown = await call("homeward.v1.BetService/GetBet", patienceMs, { market, account, requestId })
    .then(({ record }) => describe(record), explain);
  if (mine === newest) fill($("record"), shown);
});
$("search").addEventListener("reset", () => newest++);
