package dev.tideline.plan.physical;

import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The part of a physical plan that a worker runs on each split. Its leaves are scans, and exchanges that feed it. */
public record PlanFragment(int id, Operation operation, List<PlanFragment> inputs) {
    public PlanFragment input() {
        return inputs.getFirst();
    }

    /** The leaf that is cut into splits. */
    public PlanFragment source() {
        return inputs.isEmpty() ? this : input().source();
    }

    /** The table that is cut into splits, if the source is one. */
    public Optional<Table> table() {
        return source().operation instanceof Operation.Scan read
                ? Optional.of(read.scan().table())
                : Optional.empty();
    }

    public boolean readsKeyRanges() {
        return source().operation instanceof Operation.Scan read && read.cut() instanceof Operation.Scan.KeyRanges;
    }

    /** The input of which workers may keep an index between a recursion's rounds. A fragment has at most one. */
    public Optional<PlanFragment> indexedInput() {
        return switch (operation) {
            case Operation.NewRows _ -> Optional.of(input());
            case Operation.Join join
            when join.method() == Operation.Join.Method.INDEXED -> Optional.of(inputs.getLast());
            default -> inputs.isEmpty() ? Optional.empty() : input().indexedInput();
        };
    }

    /** The node that reads the one with this id. */
    public Optional<PlanFragment> readerOf(int input) {
        for (PlanFragment below : inputs) {
            Optional<PlanFragment> reader = below.id == input ? Optional.of(this) : below.readerOf(input);
            if (reader.isPresent()) {
                return reader;
            }
        }
        return Optional.empty();
    }

    /** The same fragment, with another node in place of the one that has this id. */
    public PlanFragment replacing(int replaced, PlanFragment other) {
        return id == replaced
                ? other
                : new PlanFragment(
                        id,
                        operation,
                        inputs.stream()
                                .map(input -> input.replacing(replaced, other))
                                .toList());
    }

    /** This node and all beneath it, each before its inputs. */
    public List<PlanFragment> subtree() {
        List<PlanFragment> all = new ArrayList<>();
        addSubtree(all);
        return all;
    }

    private void addSubtree(List<PlanFragment> all) {
        all.add(this);
        inputs.forEach(input -> input.addSubtree(all));
    }
}
