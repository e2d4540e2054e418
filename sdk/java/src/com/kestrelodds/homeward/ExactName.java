package com.kestrelodds.homeward;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts what another manager does, if the certificate has exactly one given name. The JDK's own check
 * refuses any host with an underscore, or with a hyphen at either end of a label, whatever the certificate says.
 */
final class ExactName implements X509TrustManager {
  /** The tag of a DNS name among a certificate's alternative names. */
  private static final int DNS_NAME = 2;

  private final X509TrustManager authorities;
  private final String name;

  ExactName(X509TrustManager authorities, String name) {
    this.authorities = authorities;
    this.name = name;
  }

  static boolean isNeededFor(String name) {
    return name.matches(".*(_|-\\.|\\.-).*|-.*|.*-");
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
    authorities.checkServerTrusted(chain, authType);
    Collection<List<?>> names = chain[0].getSubjectAlternativeNames();
    if (names == null || names.stream().noneMatch(entry -> entry.get(0).equals(DNS_NAME) && name.equalsIgnoreCase((String) entry.get(1)))) {
      throw new CertificateException("the certificate is not for " + name);
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
    throw new CertificateException("a client has no clients");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities.getAcceptedIssuers();
  }
}
