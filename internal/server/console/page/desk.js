// What an account's card and a market's share: looking one up, paging through its lines, and acting on it.

import { $, fill, headline, html, money, table } from "./dom.js";
import { Undecided } from "./session.js";

const pageSize = 15n;

export class Desk {
  name; // Of the account or market that is shown. Every action is on this one, whatever has been typed since.
  reading;
  #work = new AbortController();

  // book has read(signal, name, after, limit), and head(name, reading), lines(reading) and headings to show the result.
  constructor(kind, book) {
    this.part = (part) => $(`${kind}-${part}`);
    this.book = book;
    this.part("search").addEventListener("submit", (event) => {
      event.preventDefault();
      const name = this.part("name").value.trim();
      if (name !== this.name) this.#forget();
      this.#run((signal) => this.#show(signal, name));
    });
  }

  // act runs something that returns its news, and then shows the book as that left it.
  act(action) {
    return this.#run(async (signal) => {
      this.tell(headline("mending", "Working…"));
      const news = await action(signal).catch(explain);
      signal.throwIfAborted();
      await this.#show(signal, this.name).catch(() => {}); // The news matters more than a fresh page.
      return news;
    });
  }

  tell(...news) {
    fill(this.part("news"), ...news);
  }

  // clear stops what is running, and takes all that was read off the page.
  clear() {
    this.#work.abort();
    this.#lock(false);
    this.#forget();
    this.part("search").reset();
  }

  #forget() {
    this.name = undefined;
    this.part("actions").hidden = true;
    for (const form of this.part("actions").querySelectorAll("form")) form.reset();
    for (const part of ["head", "news", "page"]) fill(this.part(part));
  }

  // One thing runs at a time, so that a double click is one request.
  async #run(task) {
    this.#work = new AbortController();
    const { signal } = this.#work;
    this.#lock(true);
    const news = await task(signal).catch(explain);
    if (signal.aborted) return;
    this.#lock(false);
    this.tell(news);
  }

  #lock(locked) {
    this.part("actions").disabled = locked;
    this.part("search").querySelector("button").disabled = locked;
    this.part("page").inert = locked;
  }

  // show shows the page that ends at a position, or else the newest.
  async #show(signal, name, last) {
    last ??= BigInt((await this.book.read(signal, name, 0n, 0))?.position ?? 0);
    const after = last > pageSize ? last - pageSize : 0n;
    this.reading = await this.book.read(signal, name, after, Number(last - after));
    this.name = name;
    this.part("actions").hidden = false;
    fill(this.part("head"), this.book.head(name, this.reading));
    this.part("page").replaceChildren(...(this.reading ? this.#page(after, last) : []));
  }

  #page(after, last) {
    const newest = BigInt(this.reading.position);
    const turn = (label, to, possible) => {
      const button = html("button", { class: "quiet", disabled: !possible && "disabled" }, label);
      button.addEventListener("click", () => this.#run((signal) => this.#show(signal, this.name, to)));
      return button;
    };
    return [
      html("div", { class: "lines" }, table(this.book.headings, this.book.lines(this.reading).reverse())),
      html("div", { class: "pager" },
        html("span", { class: "small" }, `${money(last)} down to ${money(after + 1n)}, of ${money(newest)}`),
        turn("Newer", last + pageSize < newest ? last + pageSize : newest, last < newest),
        turn("Older", after, after > 0n)),
    ];
  }
}

function explain(error) {
  if (error instanceof Undecided) {
    const advice = "It may yet take effect. Do the same again, here or at another node: nothing is paid twice under one request id.";
    return [headline("blind", "No answer"), html("p", {}, `The last error: ${error.message}. ${advice}`)];
  }
  return [headline("warning", "Refused"), html("p", {}, error.message)];
}

// unlessMissing turns not_found into no reading.
export function unlessMissing(error) {
  if (error.code !== "not_found") throw error;
}

// amount signs what moved, and strikes out what was only asked for.
export function amount(sign, units, outcome) {
  if (!units) return "";
  return outcome === "OUTCOME_ACCEPTED" ? `${sign}${money(units)}` : html("s", {}, money(units));
}

// described is a line's cell: what it was, above its key and who asked.
export const described = (what, ...details) => [what, html("small", {}, details.filter(Boolean).join(" · "))];
