package io.github.tallowmere.waybill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** TLS by the JDK. gRPC's own would know a node by its host name and not by its role, and some builds of Netty lack what it needs. */
final class Tls {
  private final SSLContext context;

  /** Reads a directory from {@code waybill cert create}. */
  Tls(Path dir) {
    String name = Files.exists(dir.resolve("client.crt")) ? "client" : "node";
    try {
      Certificate[] own = certificates(dir.resolve(name + ".crt"));
      byte[] key = Base64.getMimeDecoder().decode(Files.readString(dir.resolve(name + ".key")).replaceAll("-----[A-Z ]+-----", ""));
      KeyStore keys = emptyStore();
      keys.setKeyEntry(name, KeyFactory.getInstance(own[0].getPublicKey().getAlgorithm()).generatePrivate(new PKCS8EncodedKeySpec(key)),
          name.toCharArray(), own);
      var keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keys, name.toCharArray());

      KeyStore authorities = emptyStore();
      for (Certificate authority : certificates(dir.resolve("ca.crt"))) {
        authorities.setCertificateEntry("authority " + authorities.size(), authority);
      }
      var trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(authorities);

      context = SSLContext.getInstance("TLSv1.3");
      context.init(keyManagers.getKeyManagers(), new TrustManager[] {new OnlyNodes((X509TrustManager) trustManagers.getTrustManagers()[0])}, null);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException | IndexOutOfBoundsException unusable) {
      throw WaybillException.invalid(dir + " needs ca.crt, client.crt and client.key: " + unusable);
    }
  }

  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private static Certificate[] certificates(Path file) throws IOException, CertificateException {
    try (var in = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(in).toArray(Certificate[]::new);
    }
  }

  SSLEngine newEngine() {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(true);
    var parameters = engine.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    engine.setSSLParameters(parameters);
    return engine;
  }

  /** Accepts any server that has a node's certificate from a trusted authority. */
  private record OnlyNodes(X509TrustManager authorities) implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
      authorities.checkServerTrusted(chain, authType);
      try {
        var subject = new LdapName(chain[0].getSubjectX500Principal().getName());
        var roles = subject.getRdns().stream().filter(part -> part.getType().equals("OU")).map(part -> part.getValue()).toList();
        if (!roles.equals(List.of("node"))) {
          throw new CertificateException("the server's certificate has the role " + roles + ", and is not a node's");
        }
      } catch (InvalidNameException unreadable) {
        throw new CertificateException(unreadable);
      }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
      throw new CertificateException("a client has no callers");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return authorities.getAcceptedIssuers();
    }
  }
}
