package com.kestrelodds.homeward;

import io.grpc.DecompressorRegistry;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** Opens channels that trust the cluster's authority and send its token. */
final class Dialer {
  /** Far above the largest page that a node sends. */
  private static final int MAX_RESPONSE_BYTES = 64 << 20;
  /** Shared by every client in the program. */
  private static final EventLoopGroup NETWORK = new NioEventLoopGroup(2, new DefaultThreadFactory("homeward-network", true));

  private final Metadata headers = new Metadata();
  private final SslContext tls;

  Dialer(Cluster cluster) {
    headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + cluster.token);
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK).protocols("TLSv1.3", "TLSv1.2");
    try {
      if (!cluster.ca.isEmpty()) {
        builder.trustManager(new ByteArrayInputStream(cluster.ca.getBytes(StandardCharsets.UTF_8)));
      }
      tls = builder.build();
    } catch (IllegalArgumentException | SSLException e) {
      throw new IllegalArgumentException("the CA holds no certificate: give the text of the cluster's ca.crt", e);
    }
  }

  /** The channel connects at its first call. Its callbacks run on the network's threads. */
  ManagedChannel dial(URI origin) {
    String host = origin.getHost().replace("[", "").replace("]", "");
    return NettyChannelBuilder.forAddress(host, origin.getPort())
        .eventLoopGroup(NETWORK)
        .channelFactory(() -> "https".equals(origin.getScheme()) ? secureSocket(host, origin.getPort()) : new NioSocketChannel())
        .usePlaintext() // As far as gRPC knows: see secureSocket.
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
        .directExecutor()
        .disableRetry()
        .decompressorRegistry(DecompressorRegistry.emptyInstance()) // Or the node would spend its CPU on gzip.
        .maxInboundMessageSize(MAX_RESPONSE_BYTES)
        .build();
  }

  /**
   * Puts TLS below gRPC. Debian builds Netty without ALPN, so gRPC's own TLS cannot start there, while the JDK's
   * engine has ALPN everywhere. Nothing is written until the node's certificate and name have been verified.
   */
  private Channel secureSocket(String host, int port) {
    SSLEngine engine = tls.newEngine(ByteBufAllocator.DEFAULT, host, port);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    Channel socket = new NioSocketChannel();
    socket.pipeline().addFirst(new SslHandler(engine));
    return socket;
  }
}
