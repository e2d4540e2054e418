import { type Address, addressOf } from "./address.js";
import type { ClusterNode, Region } from "./cluster.js";
import type { Surroundings } from "./connection.js";
import { Distance } from "./distance.js";
import { Endpoint, Health } from "./endpoint.js";
import type { GetStatusResponse } from "./gen/homeward/v1/cluster_pb.js";
import { Shards } from "./shards.js";

/** Knows the nodes, and chooses one for each attempt. Any node takes any request, so a poor choice costs only time. */
export class Router {
  distance = new Distance([]);
  /** By URL: those that the caller gave, those that the cluster lists, and former ones that still answer. */
  private readonly endpoints = new Map<string, Endpoint>();
  private readonly given: ReadonlySet<string>;
  private shards = new Shards(0);
  /** By shard, the node in each region that is nearest to its owner. */
  private readonly entrances = { north: new Map<string, Endpoint>(), south: new Map<string, Endpoint>() };

  constructor(
    readonly surroundings: Surroundings,
    private readonly silentAfterMs: number,
  ) {
    for (const { address, site } of located(surroundings.cluster.nodes)) this.add(address, site);
    this.given = new Set(this.endpoints.keys());
  }

  at(site: Region | "witness"): Endpoint[] {
    return [...this.endpoints.values()].filter((endpoint) => serves(endpoint, site));
  }

  /** Returns the entrance for a market or a funded account if that is ready, or else any one of the region's healthiest nodes. */
  pick(region: Region, id = "", now = this.surroundings.clock.now()): Endpoint | undefined {
    const entrance = this.entrances[region].get(this.shards.of(id));
    if (entrance?.health(now) === Health.Ready) return entrance;
    let picked: Endpoint | undefined;
    let best = Number.POSITIVE_INFINITY;
    for (const endpoint of this.endpoints.values()) {
      if (!serves(endpoint, region)) continue;
      const rank = endpoint.health(now) + Math.random();
      if (rank >= best) continue;
      picked = endpoint;
      best = rank;
    }
    return picked;
  }

  close(): void {
    for (const endpoint of this.endpoints.values()) endpoint.close();
  }

  private add(address: Address, site: string | undefined): Endpoint {
    let endpoint = this.endpoints.get(address.origin);
    if (endpoint === undefined) {
      endpoint = new Endpoint(this.surroundings, address, site, this.silentAfterMs);
      this.endpoints.set(endpoint.url, endpoint);
      void endpoint.watch((status) => this.learn(status));
    }
    endpoint.site = site ?? endpoint.site;
    return endpoint;
  }

  private learn(status: GetStatusResponse): void {
    const members = located(status.nodes);
    for (const { address, site } of members) {
      // URLs without TLS are on the cluster's loopback. From behind a tunnel, they would take the token to whatever listens on ours.
      if (address.origin.startsWith("https://") || this.given.has(address.origin)) this.add(address, site).wasListed = true;
    }
    this.forgetFormerNodes(new Set(members.map(({ address }) => address.origin)));
    this.learnEntrances(status);
    const answering = [...this.endpoints.values()].filter((e) => e.site !== "witness" && e.health() !== Health.Down);
    this.distance = new Distance(answering.flatMap(({ roundTrip }) => roundTrip.ms ?? []));
  }

  /** Each region's come from its own nodes, which know them even when the regions are cut apart. */
  private learnEntrances({ node, nodes, ready, routes, shardsPerHome }: GetStatusResponse): void {
    const region = nodes.find(({ name }) => name === node)?.site;
    if (!ready || (region !== "north" && region !== "south")) return;
    if (shardsPerHome !== this.shards.perHome) this.shards = new Shards(shardsPerHome);
    const here = new Map(nodes.filter(({ site }) => site === region).map(({ name, url }) => [name, addressOf(url)?.origin ?? ""]));
    this.entrances[region].clear();
    for (const { shard, entrances } of routes) {
      const endpoint = this.endpoints.get(here.get(entrances.find((name) => here.has(name)) ?? "") ?? "");
      if (endpoint !== undefined) this.entrances[region].set(shard, endpoint);
    }
  }

  /** Their addresses may soon be other machines'. One that was never listed may be a proxy's or a tunnel's, and is kept. */
  private forgetFormerNodes(listed: ReadonlySet<string>): void {
    for (const [url, endpoint] of this.endpoints) {
      if (endpoint.wasListed && !listed.has(url) && endpoint.health() === Health.Down) {
        endpoint.close();
        this.endpoints.delete(url);
      }
    }
  }
}

/** An address whose site is unknown serves both regions. */
function serves(endpoint: Endpoint, site: Region | "witness"): boolean {
  return endpoint.site === site || (endpoint.site === undefined && site !== "witness");
}

function located(nodes: ClusterNode[]): { address: Address; site?: string }[] {
  return nodes.flatMap(({ url, site }) => {
    const address = addressOf(url);
    return address === undefined ? [] : [{ address, site: site || undefined }];
  });
}
