package dev.tideline.dataflow.protocol;

/** The token is random, so that a gateway never repeats an id after a restart. */
public record QueryId(int gateway, long token) {}
