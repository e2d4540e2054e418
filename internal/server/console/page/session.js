// The token, and the calls that carry it. It travels only in a header, or in a URL's fragment, which is never sent.

const key = "homeward-token";

export const token = () => sessionStorage.getItem(key);
export const signIn = (text) => sessionStorage.setItem(key, text.trim());
export const signOut = () => sessionStorage.removeItem(key);

// adoptFragment takes a token out of the address, and reports whether there was one.
export function adoptFragment() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given) {
    signIn(given);
    history.replaceState(null, "", location.pathname);
  }
  return Boolean(given);
}

// Failure is an error that the node sent, with its Connect code.
export class Failure extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }

  get refusesToken() {
    return this.code === "unauthenticated" || this.code === "permission_denied";
  }
}

// call throws a Failure if the node says no, and something else if it says nothing.
export async function call(path, patience, request) {
  if (!/^[!-~]+$/.test(token())) throw new Failure({ code: "unauthenticated", message: "that is not a token" });
  const response = await fetch(path, {
    method: request ? "POST" : "GET",
    headers: { Authorization: `Bearer ${token()}`, "Content-Type": "application/json" },
    body: request && JSON.stringify(request),
    signal: AbortSignal.timeout(patience),
  });
  const body = await response.json();
  if (!response.ok) throw new Failure(body);
  return body;
}

const attemptMs = 8000;
const persistMs = 15000;

// Whatever is not known to be final is undecided, silence included.
const finalCodes = ["invalid_argument", "already_exists", "not_found", "unauthenticated", "permission_denied"];

// Undecided is thrown when a request has had no final answer for persistMs.
export class Undecided extends Error {}

// persist calls attempt until it returns, or fails for good. Each write has a key, so it is safe to send again.
export async function persist(signal, attempt) {
  const deadline = performance.now() + persistMs;
  for (;;) {
    signal.throwIfAborted();
    try {
      const answer = await attempt();
      signal.throwIfAborted();
      return answer;
    } catch (error) {
      if (signal.aborted || finalCodes.includes(error.code)) throw error;
      if (performance.now() > deadline) throw new Undecided(error instanceof Failure ? error.message : "this node does not answer");
    }
    await new Promise((wake) => setTimeout(wake, 100 + 200 * Math.random()));
  }
}

export const attempt = (method, request) => call(`homeward.v1.${method}`, attemptMs, request);

// ask calls a method of the API, such as "MarketService/ReadMarket", until its answer is final.
export const ask = (signal, method, request) => persist(signal, () => attempt(method, request));

export const newRequestId = () =>
  `console-${[...crypto.getRandomValues(new Uint32Array(3))].map((n) => n.toString(36)).join("")}`;
