// A market: its escrow and records, paying it out from a file, and voiding it.

import { $, betWords, facts, headline, html, meter, money, outcomeWords, plain } from "./dom.js";
import { amount, described, Desk, unlessMissing } from "./desk.js";
import { parsePayouts, payOutAll, readMarket, sum, voidMarket } from "./payouts.js";

const maxFailuresShown = 10;
const verbs = { MARKET_STATUS_OPEN: "Reopen", MARKET_STATUS_SUSPENDED: "Suspend", MARKET_STATUS_CLOSED: "Close" };

function what({ payout, bet, rules, status }) {
  if (payout) return "Payout";
  if (bet) return `Bet to ${betWords(bet)}`;
  return rules ? "Create" : (verbs[status] ?? "Resolve");
}

export const marketDesk = new Desk("market", {
  read: (signal, market, after, limit) => readMarket(signal, market, after, limit).catch(unlessMissing),

  head(name, reading) {
    $("market-actions").hidden = !reading?.rules;
    if (!reading?.rules) return headline("blind", `There is no market ${name}`);
    return [
      headline(reading.status === "MARKET_STATUS_OPEN" ? "well" : "mending", `${name} is ${plain(reading.status)}`),
      facts([
        ["Escrow", `${money(reading.escrow)}, of which ${money(reading.fundedEscrow)} is funded`],
        ["Takes", reading.rules.fundedOnly ? "funded accounts only" : "funded and plain accounts"],
      ]),
    ];
  },

  headings: ["Position", "Record", "Outcome", "Amount"],
  lines: ({ records = [] }) => records.map((r) => [
    money(r.position),
    described(what(r), r.account, r.requestId, r.askedBy && `by ${r.askedBy}`),
    outcomeWords(r),
    r.payout ? amount("−", r.amount, r.outcome) : amount("+", r.liability, r.outcome),
  ]),
});

const progress = (done, total, what) =>
  marketDesk.tell(headline("mending", `${money(done)} of ${money(total)} ${what}`), meter(done / total));

function summary({ total, accepted, paid, failures }) {
  const more = failures.length - maxFailuresShown;
  return [
    headline(failures.length ? "warning" : "well", `${money(accepted)} of ${money(total)} payouts accepted, for ${money(paid)} in all`),
    html("ul", {}, failures.slice(0, maxFailuresShown).map((failure) => html("li", {}, failure))),
    more > 0 && html("p", {}, `And ${money(more)} more. `, html("code", {}, "homeward market payout --json"), " lists them all."),
  ];
}

const chosenPayouts = async () => parsePayouts(marketDesk.name, await $("payout-file").files[0].text());

// The operator sees what the file comes to before paying it.
$("payout-file").addEventListener("change", () => $("payout-file").files.length && marketDesk.act(async () => {
  const payouts = await chosenPayouts();
  return headline("mending", `The file has ${money(payouts.length)} payouts, for ${money(sum(payouts))} in all. Nothing is sent yet`);
}));

$("payout").addEventListener("submit", (event) => {
  event.preventDefault();
  marketDesk.act(async (signal) => summary(await payOutAll(signal, marketDesk.name, await chosenPayouts(), progress)));
});

$("void").addEventListener("submit", (event) => {
  event.preventDefault();
  const { name } = marketDesk;
  if ($("void-name").value.trim() !== name) return marketDesk.tell(headline("warning", `Type ${name} to void it`));
  marketDesk.act(async (signal) => {
    const tally = await voidMarket(signal, name, progress);
    $("void").reset();
    if (tally.left === 0n && tally.failures.length === 0) return [headline("well", `${name} is void`), ...summary(tally)];
    return [headline("warning", `Not every bet could be paid back, and ${money(tally.left)} is left: pay that out from a file`), ...summary(tally)];
  });
});
