package com.kestrelodds.homeward;

import com.kestrelodds.homeward.v1.GetStatusResponse;
import com.kestrelodds.homeward.v1.Node;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * Knows the nodes, and chooses one for each attempt. Any node takes any request, so a poor choice costs only time.
 * But for {@link #at}, it belongs to the {@link Loop}.
 */
final class Router {
  static final String WITNESS = "witness";

  private final Loop loop;
  private final Dialer dialer;
  private final Duration silentAfter;
  /** Those that the caller gave, those that the cluster lists, and former ones that still answer. */
  private final Map<URI, Endpoint> endpoints = new ConcurrentSkipListMap<>();
  private final Set<URI> given;

  Router(Loop loop, Dialer dialer, Cluster cluster, Duration silentAfter) {
    this.loop = loop;
    this.dialer = dialer;
    this.silentAfter = silentAfter;
    for (Cluster.Node node : cluster.nodes) {
      Endpoint endpoint = endpoints.computeIfAbsent(Cluster.origin(node.url).orElseThrow(), this::open);
      endpoint.site = Objects.toString(node.site, "");
    }
    given = Set.copyOf(endpoints.keySet());
  }

  void start() {
    endpoints.values().forEach(this::watch);
  }

  /** An address whose site is unknown serves both regions. */
  List<Endpoint> at(String site) {
    String unknown = site.equals(WITNESS) ? WITNESS : "";
    return endpoints.values().stream().filter(e -> e.site.equals(site) || e.site.equals(unknown)).collect(Collectors.toList());
  }

  /** Returns any one of a region's healthiest nodes. */
  Optional<Endpoint> pick(Region region) {
    List<Endpoint> nodes = at(region.site());
    Collections.shuffle(nodes);
    return nodes.stream().min(Comparator.comparing(Endpoint::health));
  }

  void close() {
    endpoints.values().forEach(Endpoint::close);
  }

  private Endpoint open(URI url) {
    return new Endpoint(loop, dialer, url, silentAfter);
  }

  private void watch(Endpoint endpoint) {
    endpoint.watch(this::learn);
  }

  private void learn(GetStatusResponse status) {
    Map<URI, Node> listed = new HashMap<>();
    for (Node node : status.getNodesList()) {
      Cluster.origin(node.getUrl()).ifPresent(url -> listed.put(url, node));
    }
    listed.forEach((url, node) -> {
      // URLs without TLS are on the cluster's loopback. From behind a tunnel, they would take the token to whatever listens on ours.
      if ("https".equals(url.getScheme()) || given.contains(url)) {
        add(url, node.getSite());
      }
    });
    for (Endpoint endpoint : endpoints.values()) {
      boolean hasLeft = !listed.containsKey(endpoint.url) && endpoint.health() == Endpoint.Health.DOWN;
      if (hasLeft && !given.contains(endpoint.url)) {
        endpoints.remove(endpoint.url).close();
      }
    }
  }

  private void add(URI url, String site) {
    boolean isNew = !endpoints.containsKey(url);
    Endpoint endpoint = endpoints.computeIfAbsent(url, this::open);
    endpoint.site = site;
    if (isNew) {
      watch(endpoint);
    }
  }
}
