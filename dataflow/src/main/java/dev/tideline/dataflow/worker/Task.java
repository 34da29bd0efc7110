package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.dataflow.protocol.Work;
import java.util.List;
import java.util.Map;

/** One attempt at a unit, ready to run: a reduce unit's inputs have been fetched. */
record Task(int unit, Work work, boolean apart, Map<Integer, List<Batch>> shuffled) {}
