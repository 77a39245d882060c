package io.github.tallowmere.waybill;

/** What became of a transaction. Outcomes up to {@code knownSince} have expired or were lost. */
public record Outcome(State state, long timestamp, long knownSince) {
  /** Only COMMITTED and ABORTED are final. */
  public enum State { NOT_COMMITTED, COMMITTED, ABORTED, UNKNOWN }
}
