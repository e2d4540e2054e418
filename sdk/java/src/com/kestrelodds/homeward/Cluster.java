package com.kestrelodds.homeward;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** How to reach a cluster. It is the format of cluster.json. */
public final class Cluster {
  private static final List<String> SITES = List.of("north", "south", Router.WITNESS, "");

  final String token;
  final String ca;
  final List<Node> nodes;

  /** Where one node serves. */
  public static final class Node {
    final String url;
    final String site;

    /** The site is north, south or witness, or null if you do not know it. */
    public Node(String url, String site) {
      this.url = url;
      this.site = site;
    }
  }

  /**
   * With TLS one node is enough: the client learns the others from it.
   *
   * @param ca the authorities that vouch for nodes with https URLs, in PEM. If it is null, the system's are trusted.
   */
  public Cluster(String token, String ca, List<Node> nodes) {
    if (nodes == null || nodes.isEmpty()) {
      throw new IllegalArgumentException("no nodes are listed: give the URL of at least one");
    }
    for (Node node : nodes) {
      String url = node == null ? "" : Objects.toString(node.url, "");
      if (Address.of(url).isEmpty()) {
        throw new IllegalArgumentException("\"" + url + "\" is not a node's URL: use the form http://HOST:PORT or https://HOST:PORT");
      }
      if (!SITES.contains(Objects.toString(node.site, ""))) {
        throw new IllegalArgumentException("unknown site \"" + node.site + "\": use north, south or witness, or leave it out");
      }
    }
    if (token == null || !token.strip().matches("[!-~]+")) {
      throw new IllegalArgumentException("the token is missing, or has a space or a line break in it");
    }
    this.token = token.strip();
    this.ca = Objects.toString(ca, "");
    this.nodes = List.copyOf(nodes);
  }

  /** Reads a cluster.json, such as the one that {@code homeward dev} writes. */
  public static Cluster load(Path path) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    boolean utf16 = bytes.length > 1 && bytes[0] == (byte) 0xff && bytes[1] == (byte) 0xfe; // As PowerShell writes it.
    try {
      Cluster unchecked = new Gson().fromJson(new String(bytes, utf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8), Cluster.class);
      if (unchecked == null) {
        throw new IllegalArgumentException("it is empty");
      }
      return new Cluster(unchecked.token, unchecked.ca, unchecked.nodes);
    } catch (JsonParseException | IllegalArgumentException e) {
      throw new IOException("cluster file " + path + ": " + e.getMessage(), e);
    }
  }
}
