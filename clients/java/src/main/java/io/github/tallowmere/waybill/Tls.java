package io.github.tallowmere.waybill;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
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
  private static final Pattern SERIAL = Pattern.compile("\\p{XDigit}+");

  private final Path dir;
  /** The authorities as they were when this was made. */
  private final X509TrustManager first;
  private final SSLContext context;

  /** Reads a directory from {@code waybill cert create}. */
  Tls(Path dir) {
    this.dir = dir;
    String name = Files.exists(dir.resolve("client.crt")) ? "client" : "node";
    try {
      Certificate[] own = certificates(dir.resolve(name + ".crt"));
      KeyStore keys = emptyStore();
      keys.setKeyEntry(name, KeyFile.read(dir.resolve(name + ".key"), own[0].getPublicKey()), name.toCharArray(), own);
      var keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keys, name.toCharArray());

      first = authorities(dir);
      var onlyNodes = new OnlyNodes(first, dir);
      context = SSLContext.getInstance("TLSv1.3");
      context.init(keyManagers.getKeyManagers(), new TrustManager[] {onlyNodes}, null);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException | IndexOutOfBoundsException unusable) {
      throw WaybillException.invalid(dir + " needs ca.crt, client.crt and client.key: " + unusable);
    }
  }

  private static X509TrustManager authorities(Path dir) throws IOException, GeneralSecurityException {
    KeyStore authorities = emptyStore();
    for (Certificate authority : certificates(dir.resolve("ca.crt"))) {
      authorities.setCertificateEntry("authority " + authorities.size(), authority);
    }
    if (authorities.size() == 0) {
      throw new IOException("ca.crt is empty");
    }
    var trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(authorities);
    return (X509TrustManager) trustManagers.getTrustManagers()[0];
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

  /** Gives a new socket TLS, and closes it within a second once its server's certificate is revoked, has expired or has lost its authority. */
  void secure(Channel socket) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(true);
    var parameters = engine.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    engine.setSSLParameters(parameters);
    var handler = new SslHandler(engine);
    socket.pipeline().addFirst(handler);
    handler.handshakeFuture().addListener(handshake -> {
      if (handshake.isSuccess()) {
        var chain = Arrays.stream(engine.getSession().getPeerCertificates()).toArray(X509Certificate[]::new);
        var checks = socket.eventLoop().scheduleWithFixedDelay(() -> closeUnlessTrusted(socket, chain), 1, 1, TimeUnit.SECONDS);
        socket.closeFuture().addListener(closed -> checks.cancel(false));
      }
    });
  }

  private void closeUnlessTrusted(Channel socket, X509Certificate[] chain) {
    X509TrustManager present;
    try {
      present = authorities(dir);
    } catch (IOException | GeneralSecurityException beingReplaced) {
      present = first;
    }
    try {
      new OnlyNodes(present, dir).checkServerTrusted(chain, "UNKNOWN"); // TLS 1.3 names no key exchange.
    } catch (CertificateException untrusted) {
      socket.pipeline().firstContext().close(); // gRPC's handler would wait for its streams to end.
    }
  }

  private static void checkNotRevoked(X509Certificate server, Path dir) throws CertificateException {
    String listed;
    try {
      listed = Files.readString(dir.resolve("revoked"), StandardCharsets.ISO_8859_1);
    } catch (NoSuchFileException none) {
      return;
    } catch (IOException unreadable) {
      throw new CertificateException(unreadable);
    }
    for (String word : listed.replace(":", "").split("\\s+")) {
      if (SERIAL.matcher(word).matches() && new BigInteger(word, 16).equals(server.getSerialNumber())) {
        throw new CertificateException("the server's certificate has been revoked");
      }
    }
  }

  /** Accepts any server that has a node's certificate from a trusted authority, unless that is revoked. */
  private record OnlyNodes(X509TrustManager authorities, Path dir) implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
      authorities.checkServerTrusted(chain, authType);
      checkNotRevoked(chain[0], dir);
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
