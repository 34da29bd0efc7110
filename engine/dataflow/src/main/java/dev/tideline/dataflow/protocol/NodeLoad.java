package dev.tideline.dataflow.protocol;

/**
 * How busy a node says that it is.
 *
 * @param queries those that have tasks waiting or running there
 * @param lagNanos how late its control thread runs
 */
public record NodeLoad(int queries, long lagNanos) {}
