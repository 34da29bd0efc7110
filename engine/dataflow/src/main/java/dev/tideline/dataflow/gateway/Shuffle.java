package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The accepted pieces that workers hold, in buckets, for the next stage's reducers to fetch. */
public final class Shuffle extends Side implements OutputConsumer {
    /** The end of an entry: how many holdings there were by then, and which groups they settled. */
    private record Mark(int holdings, Expression settled) {}

    private final List<MapOutput> holdings = new ArrayList<>();
    private final List<Mark> marks = new ArrayList<>(List.of(new Mark(0, Expression.FALSE)));
    private final OutputSpec output;
    private final Optional<Seal> seal;
    private int openStages;
    private long bytes;

    /**
     * @param seal without one, each piece that has rows is an entry. With one, which is for a single stage, an entry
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
        if (seal.isPresent()) {
            seal.get().after(counted).ifPresent(settled -> marks.add(new Mark(holdings.size(), settled)));
        } else if (holdings.size() > entries()) {
            marks.add(new Mark(holdings.size(), Expression.FALSE));
        }
    }

    @Override
    public void finish() {
        if (--openStages == 0) {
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

    Expression settledBy(int entries) {
        return marks.get(entries).settled();
    }

    /** How its pieces were made. */
    OutputSpec output() {
        return output;
    }

    List<MapOutput> holdings(int from, int to) {
        return List.copyOf(
                holdings.subList(marks.get(from).holdings(), marks.get(to).holdings()));
    }
}
