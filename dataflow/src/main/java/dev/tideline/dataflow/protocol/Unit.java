package dev.tideline.dataflow.protocol;

import java.util.List;

/** Work, and the nodes that can do it. */
public record Unit(Work work, List<Integer> replicas) {}
