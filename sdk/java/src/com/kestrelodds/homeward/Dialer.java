package com.kestrelodds.homeward;

import io.grpc.DecompressorRegistry;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Opens channels that trust the cluster's authority and send its token. */
final class Dialer {
  /** Far above the largest page that a node sends. */
  private static final int MAX_RESPONSE_BYTES = 64 << 20;
  /** What a node may send in one round trip. At 600 ms, that is some 200,000 records a second. */
  private static final int WINDOW_BYTES = 16 << 20;

  private final Metadata headers = new Metadata();
  private final X509TrustManager authorities;
  private final SSLContext tls;

  Dialer(Cluster cluster) {
    headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + cluster.token);
    try {
      TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(cluster.ca.isEmpty() ? null : storeOf(cluster.ca));
      authorities = (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("the CA holds no certificate: give the text of the cluster's ca.crt", e);
    }
    tls = trusting(authorities);
  }

  /** The channel connects at its first call. Its callbacks run on the lane's network threads. */
  @SuppressWarnings("deprecation") // The only other way to give a channel a resolver is to give it to the whole program.
  ManagedChannel dial(Address address, Lane lane) {
    return NettyChannelBuilder.forTarget("node")
        .nameResolverFactory(new Resolver(address))
        .eventLoopGroup(lane.network)
        .channelFactory(() -> address.tls ? secureSocket(address) : new NioSocketChannel())
        .usePlaintext() // As far as gRPC knows: see secureSocket.
        .flowControlWindow(WINDOW_BYTES)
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
  private Channel secureSocket(Address address) {
    String name = address.host.replaceFirst("\\.$", ""); // A certificate never has the root's dot.
    boolean jdkChecksName = !ExactName.isNeededFor(name);
    SSLEngine engine = (jdkChecksName ? tls : trusting(new ExactName(authorities, name))).createSSLEngine(name, address.port);
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3", "TLSv1.2"});
    parameters.setApplicationProtocols(new String[] {"h2"});
    parameters.setEndpointIdentificationAlgorithm(jdkChecksName ? "HTTPS" : null);
    engine.setSSLParameters(parameters);
    Channel socket = new NioSocketChannel();
    socket.pipeline().addFirst(new SslHandler(engine));
    return socket;
  }

  private static KeyStore storeOf(String pem) throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    var text = new ByteArrayInputStream(pem.replace("\ufeff", "").getBytes(StandardCharsets.UTF_8));
    for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(text)) {
      store.setCertificateEntry(Integer.toString(store.size()), certificate);
    }
    if (store.size() == 0) {
      throw new CertificateException("there is none");
    }
    return store;
  }

  private static SSLContext trusting(X509TrustManager manager) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {manager}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM has no TLS", e);
    }
  }
}
