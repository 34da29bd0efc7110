package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.List;
import java.util.Map;

/** One attempt at a split, ready to run: a reduce split's inputs have been fetched. */
record Task(int split, SplitData work, boolean apart, Map<Integer, List<Batch>> shuffled) {}
