package io.github.tallowmere.waybill;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a private key in PEM. The JDK knows only PKCS #8, so one in SEC 1 or PKCS #1 is wrapped as that. */
final class KeyFile {
  private static final Pattern BLOCK = Pattern.compile("-----BEGIN (EC |RSA )?PRIVATE KEY-----([^-]+)-----END");
  private static final byte[] VERSION = {2, 1, 0};
  private static final byte OCTET_STRING = 4;
  private static final byte SEQUENCE = 0x30;

  private KeyFile() {
  }

  static PrivateKey read(Path file, PublicKey certified) throws IOException, GeneralSecurityException {
    Matcher block = BLOCK.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    if (!block.find()) {
      throw new IOException(file.getFileName() + " holds no private key, or an encrypted one");
    }
    byte[] key = Base64.getMimeDecoder().decode(block.group(2));
    if (block.group(1) != null) {
      key = element(SEQUENCE, VERSION, algorithmOf(certified.getEncoded()), element(OCTET_STRING, key));
    }
    return KeyFactory.getInstance(certified.getAlgorithm()).generatePrivate(new PKCS8EncodedKeySpec(key));
  }

  /** A public key is a sequence whose first element, a short one, names the algorithm and its curve. */
  private static byte[] algorithmOf(byte[] publicKey) {
    int start = 2 + (publicKey[1] < 0 ? publicKey[1] & 0x7f : 0);
    return Arrays.copyOfRange(publicKey, start, start + 2 + publicKey[start + 1]);
  }

  /** Encodes under 64 KiB in DER. */
  private static byte[] element(byte tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    ByteBuffer out = ByteBuffer.allocate(4 + length).put(tag);
    if (length > 0xff) {
      out.put((byte) 0x82).put((byte) (length >> 8));
    } else if (length > 0x7f) {
      out.put((byte) 0x81);
    }
    out.put((byte) length);
    Arrays.stream(parts).forEach(out::put);
    return Arrays.copyOf(out.array(), out.position());
  }
}
