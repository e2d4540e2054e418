// What the forms that look something up have in common.

import { $, fill, html, icon } from "./dom.js";
import { Failure } from "./session.js";

export const patienceMs = 8000;

// plain turns OUTCOME_ACCEPTED into "accepted". Some enums have a prefix of more words than one.
export const plain = (value, prefixWords = 1) => value.split("_").slice(prefixWords).join(" ").toLowerCase();

// Money is a 64-bit count of minor units, so it must never pass through a Number.
export const money = (units = "0") => BigInt(units).toLocaleString("en");

export const headline = (level, text) => html("p", { class: "short" }, icon(level), text);

// facts takes pairs of a name and a value, and skips whatever is no pair.
export const facts = (rows) => html("dl", {}, rows.filter(Boolean).flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]));

export const couldNotLook = (error) =>
  [headline("warning", "Could not look"), html("p", {}, error instanceof Failure ? error.message : "This node does not answer.")];

// onSubmit shows what lookUp makes of a form's values, unless the form has been sent again or reset meanwhile.
export function onSubmit(form, output, lookUp) {
  let newest = 0;
  $(form).addEventListener("submit", async (event) => {
    event.preventDefault();
    const mine = ++newest;
    fill($(output), headline("mending", "Looking…"));
    const shown = await lookUp([...$(form).querySelectorAll("input")].map((input) => input.value.trim()));
    if (mine === newest) fill($(output), shown);
  });
  $(form).addEventListener("reset", () => newest++);
}
