package io.github.tallowmere.waybill;

/** What a transaction's function returned, and when the transaction took effect. */
public record Committed<T>(T value, long timestamp) {}
