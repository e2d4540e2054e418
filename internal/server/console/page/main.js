// Asks the node for a view every second, while the tab can be seen, and shows it.

import { $, clock, fill, html } from "./dom.js";
import { adoptFragment, call, Failure, signIn, signOut, token } from "./session.js";
import { showCharts, showMarkets } from "./charts.js";
import { showShards, showWitness } from "./shards.js";
import { showSites, showTimeline } from "./sites.js";
import { showNoAnswer, showVerdict } from "./verdict.js";
import "./account.js";
import "./search.js";

const everyMs = 1000;
// A node needs up to 1.2 s when others fall silent as it asks them.
const patienceMs = 2500;

let last; // The newest view.
let timer;
let asking = false;

async function refresh() {
  clearTimeout(timer);
  if (!token()) return askForToken("");
  if (asking || document.hidden) return;
  asking = true;
  if (!last) fill($("source"), "Asking the node…");
  const [began, used] = [performance.now(), token()];
  const outcome = await call("console/view", patienceMs).then((view) => ({ view }), (error) => ({ error }));
  asking = false;
  if (token() !== used) return refresh();
  if (outcome.error?.refusesToken) return askForToken(`Refused: ${outcome.error.message}.`);
  timer = setTimeout(refresh, everyMs - (performance.now() - began));
  reveal(true);
  if (outcome.view) show(outcome.view);
  else showStale(outcome.error);
}

function show(view) {
  last = view;
  $("panels").hidden = false;
  $("panels").classList.remove("stale");
  fill($("source"), "Seen from ", html("b", {}, view.served_by), ` at ${clock(view.at)}`);
  showVerdict(view);
  showSites(view);
  showTimeline(view);
  showCharts(view);
  showMarkets(view);
  showShards(view);
  showWitness(view);
  fill($("keeping"), (view.keeping ?? []).map((line) => html("p", {}, line)));
}

function showStale(error) {
  $("panels").hidden = !last;
  $("panels").classList.add("stale");
  if (!last) fill($("source"));
  showNoAnswer(last, error instanceof Failure && error.message);
}

function reveal(signedIn) {
  $("sign-in").hidden = signedIn;
  $("console").hidden = $("sign-out").hidden = !signedIn;
}

// askForToken also takes off the page all that the last token could see.
function askForToken(refusal) {
  signOut();
  last = undefined;
  for (const id of ["source", "verdict", "summary", "sites", "timeline", "rate", "latency", "markets", "shards", "witness", "keeping", "record", "statement"]) fill($(id));
  $("search").reset();
  $("account-search").reset();
  document.title = "Homeward";
  fill($("refusal"), refusal);
  reveal(false);
  $("token").focus();
}

$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn($("token").value);
  $("sign-in").reset();
  refresh();
});
$("sign-out").addEventListener("click", () => askForToken(""));
addEventListener("hashchange", () => adoptFragment() && refresh());
document.addEventListener("visibilitychange", () => {
  // A hidden tab asks nothing, so neither its title nor its panels may pass for news.
  document.title = "Homeward";
  $("panels").classList.add("stale");
  refresh();
});

adoptFragment();
refresh();
