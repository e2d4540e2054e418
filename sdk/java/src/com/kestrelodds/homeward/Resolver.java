package com.kestrelodds.homeward;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.Status;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a node's IP addresses, in place of gRPC's own resolver. That one refuses some names that hosts have, and
 * turns to the JVM's proxy. A proxy is there for the program's calls to the outside, and no SDK sends bets through one.
 */
final class Resolver extends NameResolver.Factory {
  private final Address address;

  Resolver(Address address) {
    this.address = address;
  }

  @Override
  public String getDefaultScheme() {
    return "homeward";
  }

  @Override
  public NameResolver newNameResolver(URI unused, NameResolver.Args args) {
    return new NameResolver() {
      private Listener2 listener;

      @Override
      public String getServiceAuthority() {
        return address.authority;
      }

      @Override
      public void start(Listener2 newListener) {
        listener = newListener;
        refresh();
      }

      @Override
      public void refresh() {
        args.getOffloadExecutor().execute(() -> lookUp(listener));
      }

      @Override
      public void shutdown() {
        // A lookup that is under way ends by itself.
      }
    };
  }

  private void lookUp(NameResolver.Listener2 listener) {
    try {
      listener.onResult(NameResolver.ResolutionResult.newBuilder()
          .setAddresses(Stream.of(InetAddress.getAllByName(address.host))
              .map(ip -> new EquivalentAddressGroup(new InetSocketAddress(ip, address.port))).collect(Collectors.toList()))
          .build());
    } catch (UnknownHostException e) {
      listener.onError(Status.UNAVAILABLE.withDescription("cannot find the host " + address.host).withCause(e));
    }
  }
}
