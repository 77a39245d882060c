package io.github.tallowmere.waybill;

import com.google.protobuf.ByteString;
import java.util.Optional;
import waybill.v1.Kv;

/** What a feed gives. */
public interface Change {
  /** A committed version. A deletion has no value. {@code importId} is the job that wrote it, or zero, and the author may be empty. */
  record Version(Bytes key, Optional<Bytes> value, long timestamp, long importId, String author) implements Change {
    static Version of(ByteString key, Kv.Version v) {
      Optional<Bytes> value = v.getDeleted() ? Optional.empty() : Optional.of(new Bytes(v.getValue()));
      return new Version(new Bytes(key), value, v.getTimestamp(), v.getImport(), v.getAuthor());
    }
  }

  /** Where a feed can go on. Unless {@code resolved} is zero, every version up to that time has been given. */
  record ResumePoint(String cursor, long resolved) implements Change {}
}
