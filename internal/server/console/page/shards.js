// The shards, and the witness's disk and grants.

import { $, bytes, duration, empty, fill, html, icon, meter, number, table, title } from "./dom.js";

const homeOf = (name) => name.split("/")[0];

function group(items, keyOf) {
  const groups = new Map();
  for (const item of items) groups.set(keyOf(item), [...(groups.get(keyOf(item)) ?? []), item]);
  return groups;
}

function iconOf(shard) {
  if (shard.state === "unknown") return "blind";
  if (shard.state === "changing owner") return "mending";
  if (shard.waiting || shard.clock_disputed) return "alarm";
  if (shard.stand_in) return "standIn";
  return shard.redundant ? "well" : "warning";
}

function tile(shard) {
  const away = shard.owner && !shard.owner.startsWith(homeOf(shard.name));
  const figure = (name, value) => html("p", {}, html("span", {}, name), " ", html("span", { title: value }, value));
  return html("li", { class: iconOf(shard) === "alarm" && "stopped", title: `${shard.name}: ${shard.state}` },
    html("h4", {}, shard.name, icon(iconOf(shard), shard.state)),
    html("p", { class: "owner" }, away && icon("moved", "away from home, at"), shard.owner ?? "no owner"),
    figure("epoch", shard.epoch),
    figure("lease", shard.lease_ms ? `${shard.lease_ms} ms` : "–"),
    figure("lag", shard.lease_ms > 0 ? number(shard.lag) : "–"));
}

// Each home's heading counts its shards by state, and so is also the key to the icons.
function home([name, shards], unseen) {
  const states = [...group(shards, (shard) => shard.state)].map(([state, alike]) =>
    html("span", {}, icon(iconOf(alike[0])), `${alike.length} ${state}`));
  return html("div", { id: `shards-${name}` },
    html("h3", {}, `Home in ${title(name)}`, unseen ? html("span", {}, "as this site last knew them; they may have other owners now") : states),
    html("ul", {}, shards.map(tile)));
}

export function showShards(view) {
  const unseen = view.verdict.level === "blind";
  const shards = view.shards.map((shard) => (unseen ? { ...shard, state: "unknown" } : shard));
  fill($("shards"), [...group(shards, (shard) => homeOf(shard.name))].map((entry) => home(entry, unseen)));
}

function disk(node) {
  if (node.problem) return html("p", { class: "disk" }, html("b", {}, node.name), " does not answer.");
  const share = node.log_bytes / node.budget_bytes;
  const growth = node.full_in_s ? ` At this rate it is full in ${duration(node.full_in_s)}.` : "";
  return html("p", { class: "disk" },
    html("b", {}, node.name), ` keeps ${bytes(node.log_bytes)} of log, ${Math.floor(100 * share)}% of its ${bytes(node.budget_bytes)}.${growth}`,
    meter(share));
}

const votingSites = (grant) => [...new Set(grant.voters.map((voter) => title(voter.split("-")[0])))].join(", ");

// grantRow is for the shards of a home that were granted to one owner by the votes of the same sites.
function grantRow(grants) {
  const epochs = grants.map((grant) => BigInt(grant.epoch)).sort((a, b) => Number(a - b));
  const [oldest, newest] = [epochs[0], epochs.at(-1)];
  return [
    `${homeOf(grants[0].shard)}/${grants.map((grant) => grant.shard.split("/")[1]).join(", ")}`,
    grants[0].owner,
    oldest === newest ? `${newest}` : `${oldest}–${newest}`,
    html("span", { title: grants.map((grant) => `${grant.shard}: ${grant.voters.join(", ")}`).join("\n") }, votingSites(grants[0])),
  ];
}

export function showWitness(view) {
  const alike = group(view.grants ?? [], (grant) => [homeOf(grant.shard), grant.owner, votingSites(grant)].join());
  fill($("witness"),
    view.sites.find((site) => site.name === "witness").nodes.map(disk),
    alike.size > 0 ? table(["Grants", "Owner", "Epoch", "By the votes of"], [...alike.values()].map(grantRow)) : empty("No grants can be seen."));
}
