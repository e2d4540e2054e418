// Rate, latency and the busiest markets.

import { $, clock, empty, fill, html, meter, number, svg, title } from "./dom.js";

const [height, left, top, bottom] = [128, 46, 8, 20];
const shortestSeconds = 30;

// An axis has marks, their labels, and a value's share of its height.
function rateAxis(highest) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(highest, 2)));
  const most = unit * [1, 2, 3, 4, 6, 8, 10].find((step) => unit * step >= Math.max(highest, 2));
  return { marks: [0, most / 2, most], label: (n) => (n >= 1000 ? `${n / 1000}k` : n), share: (n) => n / most };
}

// It is logarithmic, so that one failover does not flatten the next five minutes.
function latencyAxis(highest) {
  const decades = highest > 1000 ? 3 : 2;
  return {
    marks: [10, 100, 1000, 10000].slice(0, decades + 1),
    label: (ms) => (ms >= 1000 ? `${ms / 1000} s` : `${ms} ms`),
    share: (ms) => Math.max(Math.log10(ms) - 1, 0) / decades,
  };
}

// trace lifts the pen where a second is missing, or has no value.
function trace(points, value, x, y) {
  let drawn;
  return points.filter((point) => value(point) !== undefined).map((point) => {
    const move = point.second === drawn + 1 ? "L" : "M";
    drawn = point.second;
    return `${move}${x(point.second).toFixed(1)} ${y(value(point)).toFixed(1)}h0`;
  }).join("");
}

function chart(parent, points, series, { axisFor, unit = "", note }) {
  if (points.length === 0) return fill(parent, empty("No figures yet."));
  const [width, newest] = [parent.clientWidth, points.at(-1)];
  const from = Math.min(points[0].second, newest.second - shortestSeconds);
  const axis = axisFor(Math.max(...series.flatMap(({ value }) => points.map((point) => value(point) ?? 0))));
  const x = (second) => left + ((width - left - 2) * (second - from)) / (newest.second - from);
  const y = (value) => top + (height - top - bottom) * (1 - axis.share(value));

  const legend = series.map(({ name, style, value }) =>
    html("li", {},
      html("b", {}, value(newest) === undefined ? "–" : number(value(newest)) + unit),
      svg("svg", { width: 16, height: 8, "aria-hidden": "true" }, svg("path", { class: `series ${style}`, d: "M1 4h14" })), name));
  const grid = axis.marks.flatMap((value) => [
    svg("path", { class: "grid", d: `M${left} ${y(value)}H${width}` }),
    svg("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, axis.label(value)),
  ]);
  const times = [[from, "start"], [newest.second, "end"]].map(([second, anchor]) =>
    svg("text", { x: x(second), y: height - 3, "text-anchor": anchor }, clock(1000 * second)));
  const lines = series.toReversed().map(({ style, value }) => svg("path", { class: `series ${style}`, d: trace(points, value, x, y) }));
  fill(parent,
    html("ul", { class: "legend" }, legend),
    svg("svg", { class: "chart", viewBox: `0 0 ${width} ${height}`, "aria-hidden": "true" }, grid, times, lines),
    note && html("p", { class: "small" }, note));
}

export function showCharts(view) {
  const points = view.points ?? [];
  // A node that stops forgets its figures. A few seconds are only the nodes starting in turn.
  const missing = points.length > 5 && ["north", "south"].find((region) => !(region in points[5].answered));
  chart($("rate"), points, [
    { name: "All", style: "first", value: (p) => Object.values(p.answered).reduce((a, b) => a + b) },
    { name: "North", style: "second", value: (p) => p.answered.north },
    { name: "South", style: "third", value: (p) => p.answered.south },
    ...(points.some((p) => p.undecided) ? [{ name: "Undecided", style: "trouble", value: (p) => p.undecided }] : []),
  ], { axisFor: rateAxis, note: missing && `${title(missing)}'s earlier figures are missing, also from All.` });
  chart($("latency"), points, [
    { name: "p99", style: "first", value: (p) => p.p99 },
    { name: "Median", style: "second", value: (p) => p.p50 },
  ], { axisFor: latencyAxis, unit: " ms" });
}

export function showMarkets(view) {
  const markets = view.markets ?? [];
  const row = (market) =>
    html("li", {},
      html("span", { title: market.name }, market.name, " ", html("small", {}, market.shard)),
      html("b", {}, number(market.per_s)),
      meter(market.per_s / markets[0].per_s));
  fill($("markets"), markets.length > 0 ? html("ol", {}, markets.map(row)) : empty("No market stands out just now."));
}
