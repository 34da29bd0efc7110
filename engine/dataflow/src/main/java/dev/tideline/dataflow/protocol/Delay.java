package dev.tideline.dataflow.protocol;

import java.util.List;

/**
 * A node that a job is waiting for.
 *
 * @param partitions those that it owes, if the job is a scan
 * @param alsoAsked the nodes that have been given the same work
 */
public record Delay(int node, boolean down, List<Integer> partitions, List<Integer> alsoAsked) {}
