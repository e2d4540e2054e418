// The three sites and their links, and the timeline.

import { $, clock, duration, empty, fill, html, icon, title } from "./dom.js";

function nodeRow(node, unseen) {
  const busy = !node.ready || node.unvouched || node.catching_up || node.verifying;
  const role = node.site === "witness" ? `votes on ${node.replicas}` : `owns ${node.owns}`;
  return html("li", {},
    node.problem ? icon(unseen || node.heard ? "blind" : "alarm") : node.slow ? icon("warning", "slow") : busy ? icon("mending", node.not_ready ? `not ready: ${node.not_ready}` : "catching up") : icon("well", "ready"),
    html("b", {}, node.name),
    html("span", {}, !node.problem ? role : node.heard ? "heard, but no answer" : `silent ${duration(node.silent_s)}`),
    node.draining && html("small", {}, node.problem ? "draining" : node.replicas > 0 ? `draining: ${node.replicas} left to move` : "drained"),
    (node.notes ?? []).map((note) => html("small", {}, note)));
}

function siteBox(site, view) {
  const answering = site.nodes.filter((node) => !node.problem || node.heard).length;
  const standIns = view.shards.filter((shard) => shard.stand_in).length;
  let [state, text] = ["", `${answering} of ${site.nodes.length} up`];
  if (site.lost) [state, text] = view.verdict.level === "blind" ? ["unseen", "Not heard"] : ["lost", "Lost"];
  else if (site.name === "witness" && standIns > 0) text = `Standing in on ${standIns} shards`;
  else if (site.emptied) text = "Emptied";
  return html("div", { id: `site-${site.name}`, class: `site ${state}` },
    html("h3", {}, title(site.name), html("span", {}, text)),
    html("ul", {}, site.nodes.map((node) => nodeRow(node, state === "unseen"))));
}

const linkIcons = { up: "well", slow: "warning", "partly down": "warning", down: "alarm", unknown: "blind" };

const linkLine = (link) =>
  html("div", { id: `link-${link.name}`, class: `link ${linkIcons[link.state]}`, title: link.detail },
    html("span", {}, icon(linkIcons[link.state], `link ${link.name}`), link.state),
    link.via && html("span", {}, `via ${link.via.join(", ")}`));

export function showSites(view) {
  fill($("summary"), view.verdict.level === "blind" ? "as far as this site can see" : view.summary);
  fill($("sites"), view.sites.map((site) => siteBox(site, view)), view.links.map(linkLine));
}

const eventIcons = {
  "fell silent": "alarm", "stepped down": "warning", "heard again": "well", started: "mending",
  "stand-in began": "standIn", "stood in briefly": "standIn", "stand-in ended": "well",
};

export function showTimeline(view) {
  const lines = (view.timeline ?? []).map((line) => {
    const seconds = (new Date(line.until) - new Date(line.at)) / 1000;
    const detail = [line.detail, seconds >= 1 && `over ${duration(seconds)}`].filter(Boolean).join(", ");
    return html("li", {},
      html("time", { datetime: line.at, title: new Date(line.at).toString() }, clock(line.at)),
      icon(eventIcons[line.kind] ?? "moved"),
      html("p", {}, line.text, " ", detail && html("span", {}, `(${detail})`)));
  });
  fill($("timeline"), lines.length > 0 ? lines : html("li", {}, empty("Nothing has happened lately.")));
}
