// Rate, latency and the busiest markets.

import { $, clock, empty, fill, html, meter, number, svg } from "./dom.js";

const [height, left, top, bottom] = [128, 40, 8, 20];
const shortestSeconds = 60;

// roundUp gives an axis that ends in 1, 2, 4 or 6 and zeros, and so halves neatly.
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return unit * [1, 2, 4, 6, 10].find((step) => unit * step >= Math.max(value, 2));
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

function chart(parent, points, series, unit) {
  if (points.length === 0) return fill(parent, empty("No figures yet."));
  const [width, newest] = [parent.clientWidth, points.at(-1)];
  const from = Math.min(points[0].second, newest.second - shortestSeconds);
  const most = roundUp(Math.max(...series.flatMap(({ value }) => points.map((point) => value(point) ?? 0))));
  const x = (second) => left + ((width - left - 2) * (second - from)) / (newest.second - from);
  const y = (value) => top + (height - top - bottom) * (1 - value / most);

  const legend = series.map(({ name, style, value }) =>
    html("li", {},
      html("b", {}, value(newest) === undefined ? "–" : number(value(newest)) + unit),
      svg("svg", { width: 16, height: 8, "aria-hidden": "true" }, svg("path", { class: `series ${style}`, d: "M1 4h14" })), name));
  const grid = [0, most / 2, most].flatMap((value) => [
    svg("path", { class: "grid", d: `M${left} ${y(value)}H${width}` }),
    svg("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, value >= 1000 ? `${value / 1000}k` : value),
  ]);
  const times = [[from, "start"], [newest.second, "end"]].map(([second, anchor]) =>
    svg("text", { x: x(second), y: height - 3, "text-anchor": anchor }, clock(1000 * second)));
  const lines = series.toReversed().map(({ style, value }) => svg("path", { class: `series ${style}`, d: trace(points, value, x, y) }));
  fill(parent,
    html("ul", { class: "legend" }, legend),
    svg("svg", { class: "chart", viewBox: `0 0 ${width} ${height}`, "aria-hidden": "true" }, grid, times, lines));
}

export function showCharts(view) {
  const points = view.points ?? [];
  chart($("rate"), points, [
    { name: "All", style: "first", value: (p) => p.north + p.south },
    { name: "North", style: "second", value: (p) => p.north },
    { name: "South", style: "third", value: (p) => p.south },
    ...(points.some((p) => p.undecided) ? [{ name: "Undecided", style: "trouble", value: (p) => p.undecided }] : []),
  ], "");
  chart($("latency"), points, [
    { name: "p99", style: "first", value: (p) => p.p99 },
    { name: "Median", style: "second", value: (p) => p.p50 },
  ], " ms");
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
