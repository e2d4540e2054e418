// Finding a bet's record. It uses GetBet, which changes nothing.

import { $, fill, html, icon } from "./dom.js";
import { call, Failure } from "./session.js";

const patienceMs = 8000;

// plain turns OUTCOME_ACCEPTED into "accepted".
const plain = (value) => value.split("_").slice(1).join(" ").toLowerCase();

// Money is a 64-bit count of minor units, so it must never pass through a Number.
const money = (units = "0") => BigInt(units).toLocaleString("en");

const odds = (price) => `${Math.floor(price / 100)}.${String(price % 100).padStart(2, "0")}`;

const headline = (level, text) => html("p", { class: "short" }, icon(level), text);

function describe({ market, account, requestId, outcome, reason, bet, liability, position, epoch, decidedAt }) {
  const rows = [
    ["Key", `${market} · ${account} · ${requestId}`],
    bet && ["Bet", `${plain(bet.side)} selection ${bet.selection} at ${odds(bet.price)}`],
    bet && ["Stake", `${money(bet.stake)} minor units`],
    ["Liability", `${money(liability)} minor units`],
    ["Position", `${position}, in epoch ${epoch}`],
    ["Decided", decidedAt],
  ].filter(Boolean);
  return [
    headline(outcome === "OUTCOME_ACCEPTED" ? "well" : "warning", `Bet ${plain(outcome)}${reason ? `: ${plain(reason)}` : ""}`),
    html("dl", {}, rows.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)])),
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
