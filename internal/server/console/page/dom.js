// Building elements, and wording figures. Whatever a node says goes in as text, never as markup.

export const $ = (id) => document.getElementById(id);

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value || value === 0) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

export const html = (tag, attributes = {}, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// fill replaces only the children that differ, so that a selection, a scroll or a screen reader is not disturbed.
export function fill(parent, ...children) {
  const wanted = html("div", {}, ...children);
  const [old, fresh] = [[...parent.childNodes], [...wanted.childNodes]];
  if (old.length !== fresh.length) {
    parent.replaceChildren(...fresh);
    return;
  }
  fresh.forEach((child, i) => child.isEqualNode(old[i]) || old[i].replaceWith(child));
}

// Each state has a shape of its own, so that none is told by colour alone.
const ring = "M8 1.5a6.5 6.5 0 1 0 0 13a6.5 6.5 0 0 0 0-13";
const shapes = {
  well: `${ring}M5.2 8.2l2 2l3.6-4`,
  mending: `${ring}M8 4.6V8l2.3 1.5`,
  warning: "M8 1.8l6.7 12H1.3zM8 6.3v3.4M8 11.8v.1",
  alarm: "M5.3 1.5h5.4l3.8 3.8v5.4l-3.8 3.8H5.3l-3.8-3.8V5.3zM5.7 5.7l4.6 4.6M10.3 5.7l-4.6 4.6",
  blind: `${ring}M6.2 6.4a1.8 1.8 0 1 1 2.6 1.6c-.5.3-.8.6-.8 1.3M8 11.4v.1`,
  moved: "M2 8h11.5M9.5 4l4 4l-4 4",
  standIn: "M8 1.8L14.2 8L8 14.2L1.8 8z",
};

export const icon = (name, label) =>
  svg("svg", { class: `icon ${name}`, viewBox: "0 0 16 16", role: label && "img", "aria-label": label, "aria-hidden": !label && "true" },
    svg("path", { d: shapes[name] }));

export function meter(share) {
  const bar = svg("rect", { width: `${Math.min(100 * share, 100).toFixed(1)}%`, height: "100%" });
  return svg("svg", { class: "meter", "aria-hidden": "true" }, bar);
}

export const table = (headings, rows) =>
  html("table", {},
    html("thead", {}, html("tr", {}, headings.map((heading) => html("th", { scope: "col" }, heading)))),
    html("tbody", {}, rows.map((row) => html("tr", {}, row.map((cell) => html("td", {}, cell))))));

export const empty = (text) => html("p", { class: "empty" }, text);

export const number = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });

export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");

export const title = (name) => name[0].toUpperCase() + name.slice(1);

export function duration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 2 * 3600) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${Math.round(seconds / 3600)} h`;
  return `${number(seconds / 86400)} days`;
}

export function bytes(n) {
  const units = ["KiB", "MiB", "GiB", "TiB"];
  for (n /= 1024; n >= 1024 && units.length > 1; n /= 1024) units.shift();
  return `${n.toFixed(1)} ${units[0]}`;
}
