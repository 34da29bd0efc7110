package dev.tideline.dataflow.protocol;

import java.util.List;

/**
 * A job's wait for the partitions that some nodes hold.
 *
 * @param silent those of the holders that are taken to be down. The others have refused their copies.
 * @param leftNanos of the partition deadline
 */
public record Outage(List<Integer> holders, List<Integer> silent, long leftNanos) {}
