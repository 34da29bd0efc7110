package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.dataflow.measure.Gauges;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.operators.join.JoinTable;
import dev.tideline.operators.scan.RuntimeFilter;
import dev.tideline.operators.scan.Scanner;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * One attempt at a split that reads the same partition of several tables. Of each join's two sides the smaller is
 * read first, and its keys filter the scan of the other.
 */
record PartitionJoins(TaskQueue taskQueue, SplitData.Scan work, MemoryBudget budget, Gauges gauges) {
    /** A roll call ends the reading wherever it is, and then nothing is finished. */
    void run(Sink out) {
        work.allMorsels().forEach(this::open);
        run(taskQueue.fragment(), work.morsels(), List.of(), true, out);
    }

    /** @param keepsRows whether {@code out} holds on to the batches that it gets */
    private void run(
            Fragment chain, List<SplitData.Morsel> morsels, List<RuntimeFilter> wanted, boolean keepsRows, Sink out) {
        List<RuntimeFilter> filters = new ArrayList<>(wanted);
        List<Plan.Join> waiting = new ArrayList<>();
        Sink in = chain.open(Map.of(), budget, gauges, out, (join, sink) -> {
            if (chain.neighbour(join).larger()) {
                waiting.add(join);
                return leftFirst(chain, join, sink);
            }
            JoinTable right = build(chain, join, List.of());
            filters.addAll(chain.keyFilters(join, right));
            return right.probe(sink);
        });
        Scanner scanner = chain.newScanner(filters);
        boolean recycles = waiting.isEmpty() && (chain.hasGrouping() || !keepsRows);
        Sink next = taskQueue.untilStopped(recycles ? scanner.recycling(in) : in);
        for (SplitData.Morsel morsel : morsels) {
            if (!taskQueue.isRollCall()) {
                gauges.scanning(
                        chain.job(),
                        morsel,
                        () -> scanner.scan(morsel.segment(), open(morsel), morsel.fromRow(), morsel.toRow(), next));
            }
        }
        if (!taskQueue.isRollCall()) {
            in.finish();
        }
    }

    private Sink leftFirst(Fragment chain, Plan.Join join, Sink out) {
        List<Batch> left = new ArrayList<>();
        return Sink.of(
                batch -> {
                    budget.reserve(Batches.bytes(batch));
                    left.add(batch);
                },
                () -> {
                    Sink probe = left.isEmpty()
                            ? out
                            : build(chain, join, filters(chain.rightOf(join), join, left))
                                    .probe(out);
                    if (!taskQueue.isRollCall()) {
                        left.forEach(probe::accept);
                        probe.finish();
                    }
                });
    }

    private JoinTable build(Fragment chain, Plan.Join join, List<RuntimeFilter> wanted) {
        List<SplitData.Morsel> morsels = work.neighbours().getOrDefault(Fragment.sideOf(join), List.of());
        return JoinTable.filled(
                join, rows -> run(chain.rightOf(join), morsels, wanted, false, Sink.of(rows, () -> {})), budget);
    }

    /** Right rows that match no left row are in the result of no kind of join that comes here. */
    private static List<RuntimeFilter> filters(Fragment right, Plan.Join join, List<Batch> left) {
        List<RuntimeFilter> filters = new ArrayList<>();
        for (Plan.Join.Key key : join.keys()) {
            OptionalInt column = right.filterable(right.job().fragment(), key.right());
            if (column.isPresent() && !key.nullsMatch()) {
                // The arbitrary value under a NULL only lets a few more rows through.
                Batch keys = Batches.concatenate(left.stream()
                        .map(rows -> new Batch(rows.size(), List.of(rows.column(key.left()))))
                        .toList());
                filters.add(RuntimeFilter.of(column.getAsInt(), ((LongVector) keys.column(0)).values(), keys.size()));
            }
        }
        return filters;
    }

    private SegmentReader open(SplitData.Morsel morsel) {
        return taskQueue.readAhead().open(morsel);
    }
}
