package io.github.tallowmere.waybill;

/** A checksum of keys and values alone, so equal data has equal fingerprints in any cluster or backup. */
public record Fingerprint(long rows, String fingerprint) {}
