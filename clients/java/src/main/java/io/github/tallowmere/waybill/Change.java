package io.github.tallowmere.waybill;

import java.util.Optional;

/** What a feed gives. */
public interface Change {
  /** A committed version. A deletion has no value. {@code importId} is the job that wrote it, or zero, and the author may be empty. */
  record Version(Bytes key, Optional<Bytes> value, long timestamp, long importId, String author) implements Change {}

  /** Where a feed can go on. Unless {@code resolved} is zero, every version up to that time has been given. */
  record ResumePoint(String cursor, long resolved) implements Change {}
}
