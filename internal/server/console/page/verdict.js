// The banner: what has happened, whether bets are safe, and what to do.

import { $, clock, duration, fill, html, icon } from "./dom.js";
import { token } from "./session.js";

function banner({ level, happened, bets, do: action, slack, troubles = [], history = [] }, elsewhere, extra = {}) {
  const part = (id, question, { short, detail }, { before, after } = {}) =>
    html("div", { id },
      html("h2", {}, question),
      html("p", { class: "short" }, before, html("span", {}, short)),
      html("p", {}, detail),
      after);
  $("verdict").className = level;
  document.title = `${happened.short} · Homeward`;
  fill($("verdict"),
    part("happened", "What has happened", happened, { before: icon(level), after: extra.since }),
    part("bets", "Are bets safe?", bets, { after: [slack?.summary && fact(`One more failure? ${slack.summary}`), ...history.map(fact)] }),
    part("do", "What to do", action, { after: level === "blind" ? consoles(elsewhere) : extra.deadline }),
    troubles.length > 1 && html("ul", { id: "troubles" }, troubles.map(trouble)));
}

// trouble is a line below the banner, so that the gravest hides no other.
const trouble = ({ level, happened, do: action }) =>
  html("li", { title: `${happened.detail} ${action.detail}` }, icon(level), html("b", {}, `${happened.short}.`), `${action.short}.`);

const fact = (text) => html("p", { class: "fact" }, text);

const nodesOf = (view) => view.sites.flatMap((site) => site.nodes);

// consoles links to the other nodes. The token joins a link only when it is followed.
const consoles = (nodes) =>
  nodes.length > 0 && html("p", { class: "consoles" },
    nodes.filter((node) => /^https?:/.test(node.url)).map((node) => html("a", { href: `${node.url}/` }, node.name)));

$("verdict").addEventListener("click", (event) => {
  if (event.target.matches("a")) {
    event.preventDefault();
    location.assign(`${event.target.href}#token=${encodeURIComponent(token())}`);
  }
});

export function showVerdict(view) {
  const nodes = nodesOf(view);
  const lost = view.sites.filter((site) => site.lost).flatMap((site) => site.nodes);
  const silences = (lost.length > 0 ? lost : nodes)
    .filter((node) => node.problem && !node.heard).map((node) => node.silent_s);
  const fullIn = nodes.map((node) => node.full_in_s).filter(Boolean);
  const home = nodes.find((node) => node.name === view.served_by)?.site;
  banner(view.verdict, nodes.filter((node) => node.site !== home), {
    since: silences.length > 0 && fact(`Silent for ${duration(Math.max(Math.min(...silences), 1))}.`),
    deadline: view.verdict.level !== "well" && fullIn.length > 0 &&
      fact(`At this rate the witness is full in ${duration(Math.min(...fullIn))}.`),
  });
}

// showNoAnswer is given the node's reason, if it is running and gave one.
export function showNoAnswer(last, refusal) {
  banner({
    level: "blind",
    happened: {
      short: `${last?.served_by ?? "This node"} ${refusal ? "cannot show the cluster" : "does not answer"}`,
      detail: (refusal ? `It is running, and says: “${refusal}”.` : "It serves this page. It is down, or this browser cannot reach it.") +
        (last ? ` All below is as it was at ${clock(last.at)}.` : ""),
    },
    bets: { short: "Cannot tell from here", detail: "No answered bet depends on one node, or on one site. Whether new bets are taken, another node can say." },
    do: { short: "Open another node's console", detail: "This page keeps trying." },
  }, last ? nodesOf(last).filter((node) => node.name !== last.served_by) : []);
}
