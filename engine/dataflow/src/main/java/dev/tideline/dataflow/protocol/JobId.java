package dev.tideline.dataflow.protocol;

/** Names one coordinator's request for some splits. Its results go back to that coordinator. */
public record JobId(QueryId query, int coordinator, int number) {}
