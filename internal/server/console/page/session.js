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
