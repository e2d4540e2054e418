import { isIP } from "node:net";

/** How a node is known and dialled. */
export interface Address {
  /** Its scheme, host and port, in one spelling. */
  origin: string;
  /** The same, unless `URL` refuses the host. */
  baseUrl: string;
  host: string;
  /** What its certificate must say, unless the host is an IP address. That never has the root's dot. */
  servername?: string;
}

/** Returns nothing if this is no node's URL. */
export function addressOf(url: unknown): Address | undefined {
  if (typeof url !== "string" || !/^https?:\/\/[^/]+\/?$/i.test(url)) return undefined;
  if (URL.canParse(url)) {
    const { origin, hostname } = new URL(url);
    return at(origin, origin, hostname.replace(/[[\]]/g, ""));
  }
  // URL takes a name that ends in a number, such as a container's db.1, for a broken IP address.
  const [, scheme, host, port = ""] = /^(https?):\/\/([\w.-]+)(:\d+)?\/?$/.exec(url.toLowerCase()) ?? [];
  const standIn = `${scheme}://homeward.internal${port}`;
  if (host === undefined || /^[\d.]+$/.test(host) || !URL.canParse(standIn)) return undefined;
  return at(`${scheme}://${host}${port}`, new URL(standIn).origin, host);
}

function at(origin: string, baseUrl: string, host: string): Address {
  return { origin, baseUrl, host, servername: isIP(host) ? undefined : host.replace(/\.$/, "") };
}
