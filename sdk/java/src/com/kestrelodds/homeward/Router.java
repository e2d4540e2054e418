package com.kestrelodds.homeward;

import com.kestrelodds.homeward.v1.GetStatusResponse;
import com.kestrelodds.homeward.v1.Node;
import com.kestrelodds.homeward.v1.Route;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Knows the nodes, and chooses one for each attempt. Any node takes any request, so a poor choice costs only time.
 * But for {@link #at} and {@link #distance}, it belongs to the {@link Loop}.
 */
final class Router {
  static final String WITNESS = "witness";

  volatile Distance distance = new Distance(LongStream.empty());

  private final Loop loop;
  private final Dialer dialer;
  private final Duration silentAfter;
  /** Those that the caller gave, those that the cluster lists, and former ones that still answer. */
  private final Map<Address, Endpoint> endpoints = new ConcurrentSkipListMap<>();
  private final Set<Address> given;
  /** By region and shard, the node that is nearest to its owner, or null. */
  private final Endpoint[][] entrances = new Endpoint[2][0];

  Router(Loop loop, Dialer dialer, Cluster cluster, Duration silentAfter) {
    this.loop = loop;
    this.dialer = dialer;
    this.silentAfter = silentAfter;
    for (Cluster.Node node : cluster.nodes) {
      Endpoint endpoint = endpoints.computeIfAbsent(Address.of(node.url).orElseThrow(), this::open);
      endpoint.site = Objects.toString(node.site, "");
    }
    given = Set.copyOf(endpoints.keySet());
  }

  void start() {
    endpoints.values().forEach(this::watch);
  }

  List<Endpoint> at(String site) {
    return endpoints.values().stream().filter(e -> serves(e, site)).collect(Collectors.toList());
  }

  /** Returns the entrance for a market or a funded account if that is ready, or else any of the region's healthiest nodes, or null. */
  Endpoint pick(Region region, String id, long now) {
    Endpoint[] known = entrances[region.ordinal()];
    int shard = Shards.of(id, known.length / 2);
    if (shard != Shards.NONE && known[shard] != null && known[shard].health(now) == Endpoint.Health.READY) {
      return known[shard];
    }
    Endpoint picked = null;
    double best = Double.MAX_VALUE;
    for (Endpoint endpoint : endpoints.values()) {
      double rank = serves(endpoint, region.site()) ? endpoint.health(now).ordinal() + ThreadLocalRandom.current().nextDouble() : best;
      if (rank < best) {
        picked = endpoint;
        best = rank;
      }
    }
    return picked;
  }

  void close() {
    endpoints.values().forEach(Endpoint::close);
  }

  /** An address whose site is unknown serves both regions. */
  private static boolean serves(Endpoint endpoint, String site) {
    return endpoint.site.equals(site) || endpoint.site.isEmpty() && !site.equals(WITNESS);
  }

  private Endpoint open(Address url) {
    return new Endpoint(loop, dialer, url, silentAfter);
  }

  private void watch(Endpoint endpoint) {
    endpoint.watch(this::learn);
  }

  private void learn(GetStatusResponse status) {
    Map<Address, Node> listed = new HashMap<>();
    for (Node node : status.getNodesList()) {
      Address.of(node.getUrl()).ifPresent(url -> listed.put(url, node));
    }
    listed.forEach((url, node) -> {
      // URLs without TLS are on the cluster's loopback. From behind a tunnel, they would take the token to whatever listens on ours.
      if (url.tls || given.contains(url)) {
        add(url, node.getSite());
      }
    });
    forgetFormerNodes(listed.keySet());
    learnEntrances(status, listed);
    distance = new Distance(endpoints.values().stream()
        .filter(e -> !e.site.equals(WITNESS) && e.health(loop.now()) != Endpoint.Health.DOWN).mapToLong(e -> e.roundTrip.nanos));
  }

  /** Each region's come from its own nodes, which know them even when the regions are cut apart. */
  private void learnEntrances(GetStatusResponse status, Map<Address, Node> listed) {
    for (Region region : Region.values()) {
      Map<String, Endpoint> here = new HashMap<>();
      listed.forEach((url, node) -> {
        if (node.getSite().equals(region.site())) {
          here.put(node.getName(), endpoints.get(url));
        }
      });
      if (!status.getReady() || !here.containsKey(status.getNode())) {
        continue;
      }
      Endpoint[] found = new Endpoint[2 * status.getShardsPerHome()];
      for (Route route : status.getRoutesList()) {
        int shard = Shards.named(route.getShard(), status.getShardsPerHome());
        if (shard != Shards.NONE) {
          found[shard] = route.getEntrancesList().stream().map(here::get).filter(Objects::nonNull).findFirst().orElse(null);
        }
      }
      entrances[region.ordinal()] = found;
    }
  }

  /** Their addresses may soon be other machines'. One that was never listed may be a proxy's or a tunnel's, and is kept. */
  private void forgetFormerNodes(Set<Address> listed) {
    for (Endpoint endpoint : endpoints.values()) {
      if (endpoint.wasListed && !listed.contains(endpoint.url) && endpoint.health(loop.now()) == Endpoint.Health.DOWN) {
        endpoints.remove(endpoint.url).close();
      }
    }
  }

  private void add(Address url, String site) {
    boolean isNew = !endpoints.containsKey(url);
    Endpoint endpoint = endpoints.computeIfAbsent(url, this::open);
    endpoint.site = site;
    endpoint.wasListed = true;
    if (isNew) {
      watch(endpoint);
    }
  }
}
