package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;

/** A key or a value. It never changes, and is ordered as keys are. */
public final class Bytes implements Comparable<Bytes> {
  public static final Bytes EMPTY = new Bytes(ByteString.EMPTY);

  final ByteString data;

  Bytes(ByteString data) {
    this.data = data;
  }

  /** Copies the bytes. */
  public static Bytes of(byte[] data) {
    return new Bytes(ByteString.copyFrom(data));
  }

  /** Takes the text's UTF-8. Half of a surrogate pair is refused, since it would be stored as another character. */
  public static Bytes of(String text) {
    if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
      throw WaybillException.invalid("a key or value holds half of a surrogate pair");
    }
    return new Bytes(ByteString.copyFromUtf8(text));
  }

  public byte[] toByteArray() {
    return data.toByteArray();
  }

  /** Returns the bytes as text, and fails if they are not UTF-8. */
  public String text() {
    if (!data.isValidUtf8()) {
      throw WaybillException.invalid("the bytes are not UTF-8");
    }
    return data.toStringUtf8();
  }

  @Override
  public int compareTo(Bytes other) {
    return ByteString.unsignedLexicographicalComparator().compare(data, other.data);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Bytes bytes && data.equals(bytes.data);
  }

  @Override
  public int hashCode() {
    return data.hashCode();
  }

  @Override
  public String toString() {
    return data.isValidUtf8() ? data.toStringUtf8() : TextFormat.escapeBytes(data);
  }
}
