import type { Cluster, Region } from "./cluster.js";
import { Endpoint, Health } from "./endpoint.js";
import type { GetStatusResponse } from "./gen/homeward/v1/cluster_pb.js";

/** Knows the nodes, and chooses one for each attempt. Any node takes any request, so a poor choice costs only time. */
export class Router {
  /** By URL: those that the caller gave, those that the cluster lists, and former ones that still answer. */
  private readonly endpoints = new Map<string, Endpoint>();
  private readonly given: ReadonlySet<string>;

  constructor(
    private readonly cluster: Cluster,
    private readonly silentAfterMs: number,
  ) {
    for (const node of cluster.nodes) this.add(node.url, node.site || undefined);
    this.given = new Set(this.endpoints.keys());
  }

  /** An address whose site is unknown serves both regions. */
  at(site: Region | "witness"): Endpoint[] {
    return [...this.endpoints.values()].filter((e) => e.site === site || (e.site === undefined && site !== "witness"));
  }

  /** Returns any one of a region's healthiest nodes. */
  pick(region: Region): Endpoint | undefined {
    const rated = this.at(region).map((endpoint) => ({ endpoint, health: endpoint.health() }));
    const best = Math.min(...rated.map(({ health }) => health));
    const equals = rated.filter(({ health }) => health === best);
    return equals[Math.floor(Math.random() * equals.length)]?.endpoint;
  }

  close(): void {
    for (const endpoint of this.endpoints.values()) endpoint.close();
  }

  private add(url: string, site: string | undefined): void {
    const known = this.endpoints.get(origin(url));
    if (known !== undefined) {
      known.site = site ?? known.site;
      return;
    }
    const endpoint = new Endpoint(this.cluster, origin(url), site, this.silentAfterMs);
    this.endpoints.set(endpoint.url, endpoint);
    void endpoint.watch((status) => this.learn(status));
  }

  private learn(status: GetStatusResponse): void {
    const members = status.nodes.filter((node) => URL.canParse(node.url));
    for (const node of members) {
      // URLs without TLS are on the cluster's loopback. From behind a tunnel, they would take the token to whatever listens on ours.
      if (node.url.startsWith("https://") || this.given.has(origin(node.url))) this.add(node.url, node.site);
    }
    const listed = new Set(members.map((node) => origin(node.url)));
    for (const [url, endpoint] of this.endpoints) {
      const hasLeft = !listed.has(url) && endpoint.health() === Health.Down;
      if (hasLeft && !this.given.has(url)) {
        endpoint.close();
        this.endpoints.delete(url);
      }
    }
  }
}

function origin(url: string): string {
  return new URL(url).origin;
}
