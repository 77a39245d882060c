package io.github.tallowmere.waybill;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** Keys of several parts, which are the same in all clients. Those that share their first parts lie together, and numbers sort by value. */
public final class Keys {
  /** These stay as they are, as do ASCII's letters and digits. */
  private static final String PLAIN = "-_.~$&+=:@";

  private Keys() {}

  /** Joins parts with slashes. Each is a String, or an Integer or Long from 0 up. */
  public static Bytes of(String first, Object... more) {
    var key = new StringBuilder(escaped(first));
    for (Object part : more) {
      key.append('/').append(escaped(part));
    }
    return Bytes.of(key.toString());
  }

  /** Returns the keys that have these parts and more. */
  public static Span under(String first, Object... more) {
    return Span.prefix(of(first, more).text() + "/");
  }

  /** Returns a key's parts as texts. A number keeps its leading zeros. */
  public static List<String> parts(Bytes key) {
    return Arrays.stream(key.text().split("/", -1)).map(Keys::unescaped).toList();
  }

  private static String escaped(Object part) {
    if (part instanceof String text) {
      var out = new StringBuilder();
      for (byte b : Bytes.of(text).toByteArray()) {
        boolean plain = b > 0 && (Character.isLetterOrDigit(b) || PLAIN.indexOf(b) >= 0);
        out.append(plain ? Character.toString(b) : "%" + HexFormat.of().withUpperCase().toHexDigits(b));
      }
      return out.toString();
    }
    if ((part instanceof Long || part instanceof Integer) && ((Number) part).longValue() >= 0) {
      return String.format(Locale.ROOT, "%020d", part);
    }
    throw WaybillException.invalid("a key's part is a String, or an Integer or Long from 0 up, and not " + part);
  }

  private static String unescaped(String part) {
    String[] pieces = part.split("%", -1);
    var out = new ByteArrayOutputStream();
    out.writeBytes(Bytes.of(pieces[0]).toByteArray());
    for (String piece : Arrays.asList(pieces).subList(1, pieces.length)) {
      if (piece.length() < 2 || !piece.chars().limit(2).allMatch(HexFormat::isHexDigit)) {
        throw WaybillException.invalid("the key is not made of parts: " + part + " has a % that starts no escape");
      }
      out.write(HexFormat.fromHexDigits(piece, 0, 2));
      out.writeBytes(Bytes.of(piece.substring(2)).toByteArray());
    }
    return Bytes.of(out.toByteArray()).text();
  }
}
