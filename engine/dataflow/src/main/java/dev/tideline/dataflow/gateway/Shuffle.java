package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.seal.Seal;
import dev.tideline.plan.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The accepted pieces that workers hold, in buckets, for the next stage's reducers to fetch. */
public final class Shuffle extends Side implements OutputConsumer {
    /** The end of an entry: how many holdings there were by then, which groups they settled, and by which new splits. */
    private record Mark(int holdings, Expression settled, int[] scanSplits) {}

    private final List<MapOutput> holdings = new ArrayList<>();
    private final List<Mark> marks = new ArrayList<>(List.of(new Mark(0, Expression.FALSE, new int[0])));

    /** Passes over the same range share its holdings, so that those are made again only once. */
    private final Map<List<Integer>, List<MapOutput>> joined = new HashMap<>();

    private final OutputSpec output;
    private final Optional<Seal> seal;
    private IntStream.Builder mergedSinceMark = IntStream.builder();
    private int openStages;
    private long bytes;

    /**
     * @param seal without one, each piece that has rows is an entry. With one, an entry
     *     ends wherever more groups may have settled, and even an empty piece can cause that.
     */
    public Shuffle(int stages, OutputSpec output, Optional<Seal> seal) {
        this.output = output;
        this.openStages = stages;
        this.seal = seal;
    }

    @Override
    public void accept(Pass pass, TaskOutput piece, int[] counted) {
        MapOutput.of(pass, piece).ifPresent(holding -> {
            holdings.add(holding);
            bytes += holding.held().bytes();
        });
        if (!isSealed() && holdings.size() > entries()) {
            mark(Expression.FALSE);
        }
    }

    @Override
    public void merged(int[] scanSplits) {
        IntStream.of(scanSplits).forEach(mergedSinceMark);
        seal.orElseThrow().after(scanSplits).ifPresent(this::mark);
    }

    @Override
    public void finish() {
        if (--openStages == 0) {
            if (isSealed()) {
                mark(Expression.TRUE);
            }
            markComplete();
        }
    }

    @Override
    int entries() {
        return marks.size() - 1;
    }

    long bytes() {
        return bytes;
    }

    boolean isSealed() {
        return seal.isPresent();
    }

    /** The scanned splits that these entries complete. */
    int[] scanSplits(int from, int to) {
        return marks.subList(from + 1, to + 1).stream()
                .flatMapToInt(mark -> IntStream.of(mark.scanSplits()))
                .toArray();
    }

    Expression settledBy(int entries) {
        return marks.get(entries).settled();
    }

    /** How its pieces were made. */
    OutputSpec output() {
        return output;
    }

    List<MapOutput> holdings(int from, int to) {
        return joined.computeIfAbsent(
                List.of(marks.get(from).holdings(), marks.get(to).holdings()),
                range -> MapOutput.joined(holdings.subList(range.getFirst(), range.getLast())));
    }

    private void mark(Expression settled) {
        marks.add(new Mark(holdings.size(), settled, mergedSinceMark.build().toArray()));
        mergedSinceMark = IntStream.builder();
    }
}
