package com.kestrelodds.homeward;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The scheme, host and port by which a node is known. {@link java.net.URI} finds no host in a name such as bets_1 or db.1. */
final class Address implements Comparable<Address> {
  private static final Pattern URL =
      Pattern.compile("(https?)://(?:[^/@]*@)?([\\w.-]+|\\[[\\p{XDigit}:.]+])(?::(\\d{1,5})?)?/?(?:[?#].*)?");
  private static final int MAX_PORT = 65_535;

  final boolean tls;
  /** Without the brackets of an IPv6 address. */
  final String host;
  final int port;
  /** The host and the port, as HTTP has them. */
  final String authority;

  private Address(boolean tls, String host, int port) {
    this.tls = tls;
    this.host = host.replace("[", "").replace("]", "");
    this.port = port;
    authority = host + ":" + port;
  }

  /** Returns nothing if this is no node's URL. */
  static Optional<Address> of(String url) {
    Matcher parts = URL.matcher(url.strip().toLowerCase(Locale.ROOT));
    if (!parts.matches()) {
      return Optional.empty();
    }
    boolean tls = parts.group(1).equals("https");
    int defaultPort = tls ? 443 : 80;
    int port = parts.group(3) == null ? defaultPort : Integer.parseInt(parts.group(3));
    return port > MAX_PORT ? Optional.empty() : Optional.of(new Address(tls, parts.group(2), port));
  }

  @Override
  public int compareTo(Address other) {
    return toString().compareTo(other.toString());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Address && compareTo((Address) other) == 0;
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  @Override
  public String toString() {
    return (tls ? "https://" : "http://") + authority;
  }
}
