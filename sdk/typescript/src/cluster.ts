import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { addressOf } from "./address.js";

export type Region = "north" | "south";

/** How to reach a cluster. It is the format of cluster.json. */
export interface Cluster {
  token: string;
  /** The authorities that vouch for nodes with https URLs, in PEM. Without it, the system's are trusted. */
  ca?: string;
  /** With TLS one is enough: the client learns the others from it. */
  nodes: ClusterNode[];
}

export interface ClusterNode {
  url: string;
  /** north, south or witness. */
  site?: string;
}

/** Reads a cluster.json, such as the one that `homeward dev` writes. */
export function loadCluster(path: string): Cluster {
  try {
    const bytes = readFileSync(path);
    const utf16 = bytes[0] === 0xff && bytes[1] === 0xfe; // As PowerShell writes it.
    return validated(JSON.parse(new TextDecoder(utf16 ? "utf-16le" : "utf-8").decode(bytes)));
  } catch (cause) {
    // The parser quotes the text around a mistake, which may be the token.
    const what = cause instanceof SyntaxError ? "it is not JSON" : (cause as Error).message;
    throw new Error(`cluster file ${path}: ${what}`);
  }
}

export function validated(cluster: Cluster): Cluster {
  if (!Array.isArray(cluster?.nodes) || cluster.nodes.length === 0) {
    throw new TypeError("no nodes are listed: give the URL of at least one");
  }
  for (const node of cluster.nodes) {
    if (addressOf(node?.url) === undefined) {
      throw new TypeError(`"${node?.url}" is not a node's URL: use the form http://HOST:PORT or https://HOST:PORT`);
    }
    if (node.site && !["north", "south", "witness"].includes(node.site)) {
      throw new TypeError(`unknown site "${node.site}": use north, south or witness, or leave it out`);
    }
  }
  if (typeof cluster.token !== "string" || !/^[!-~]+$/.test(cluster.token.trim())) {
    throw new TypeError("the token is missing, or has a space or a line break in it");
  }
  try {
    if (cluster.ca) new X509Certificate(cluster.ca);
  } catch (cause) {
    throw new TypeError("the CA holds no certificate: give the text of the cluster's ca.crt", { cause });
  }
  return { ...cluster, token: cluster.token.trim() };
}

export function otherRegion(region: Region): Region {
  return region === "north" ? "south" : "north";
}
