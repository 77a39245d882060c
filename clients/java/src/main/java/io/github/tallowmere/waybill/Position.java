package io.github.tallowmere.waybill;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import waybill.v1.Kv;

/** A feed's cursor, and what has been given since. After a failure that is read again, and must come the same. */
final class Position {
  /** Some versions, in their order. */
  private static final class Tally {
    final CRC32C checksum = new CRC32C();
    long count;
    long newest;

    void add(Kv.Version version) {
      count++;
      newest = Math.max(newest, version.getTimestamp());
      checksum.update(ByteBuffer.allocate(12).putLong(version.getTimestamp()).putInt(version.getKey().size()).flip());
      checksum.update(version.getKey().toByteArray());
    }
  }

  private final Kv.ChangesRequest.Builder request;
  private Tally given = new Tally();
  private Tally read = given;
  private long resolving;

  Position(Kv.ChangesRequest.Builder request) {
    this.request = request;
  }

  Kv.ChangesRequest resume() {
    read = given.count > 0 ? new Tally() : given;
    if (given.count > 0 && request.getFollow()) {
      // A period comes in key order, so a later end could add versions among those that were given.
      return request.clone().setFollow(false).setResolving(resolving != 0 ? resolving : given.newest).build();
    }
    return request.build();
  }

  /** Returns what is new. */
  List<Change> take(Kv.ChangesResponse response) {
    var news = new ArrayList<Change>();
    resolving = response.getResolving() != 0 ? response.getResolving() : resolving;
    for (Kv.Version v : response.getVersionsList()) {
      read.add(v);
      if (read == given) {
        news.add(Change.Version.of(v.getKey(), v));
      } else if (read.count == given.count) {
        check(read.checksum.getValue() == given.checksum.getValue());
        read = given;
      }
    }
    if (response.getResolved() != 0) {
      check(read == given);
      resolving = 0;
    }
    String cursor = response.getCursor();
    if (read == given && !cursor.isEmpty()) {
      movePast(response);
      news.add(new Change.ResumePoint(cursor, response.getResolved()));
    }
    return news;
  }

  private void movePast(Kv.ChangesResponse response) {
    request.setCursor(response.getCursor()).clearSince().clearStamp().clearUnproven();
    given = new Tally();
    read = given;
  }

  private static void check(boolean same) {
    if (!same) {
      throw new WaybillException(Code.NOT_COVERED, "the cluster has lost changes that it gave; build the consumer again from a scan");
    }
  }
}
