package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Premise;
import dev.tideline.catalog.state.TransactionStep;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that a transaction's writing statements have found in the catalog. Each premise becomes a step ahead of its statement's
 * own, so the commit checks it with just the changes that the statement saw. Until then it waits, so that a transaction which
 * changes nothing has no steps. For the transaction's thread.
 */
final class Expectations {
    private final List<TransactionStep> steps;
    private final Set<Premise> waiting = new LinkedHashSet<>();

    /** So that thousands of INSERTs into one table make one step. */
    private final Set<Premise> taken = new HashSet<>();

    private final Set<Long> altered = new HashSet<>();

    private boolean isOneStatement;

    Expectations(List<TransactionStep> steps) {
        this.steps = steps;
    }

    void add(Premise premise) {
        if (!taken.contains(premise)) {
            waiting.add(premise);
        }
    }

    /** Once for a table is enough, since all that follows is the transaction's own doing. */
    void addDefinition(long table, CatalogState seen) {
        if (altered.add(table)) {
            Premise.SameDefinition.of(table, seen).ifPresent(this::add);
        }
    }

    /** Makes steps of those that wait. */
    void flush() {
        waiting.forEach(premise -> steps.add(new TransactionStep.Expect(premise)));
        taken.addAll(waiting);
        waiting.clear();
    }

    <T> Optional<T> keptOnlyIfPresent(Supplier<Optional<T>> work) {
        flush();
        try {
            Optional<T> result = work.get();
            result.ifPresent(_ -> flush());
            return result;
        } finally {
            waiting.clear();
        }
    }

    /** What forgets those that are added from now on, unless they have become steps. */
    Runnable mark() {
        Set<Premise> before = Set.copyOf(waiting);
        return () -> waiting.retainAll(before);
    }

    boolean isOneStatement() {
        return isOneStatement;
    }

    void endOnlyStatement() {
        isOneStatement = true;
    }

    /**
     * One statement with a new snapshot counts as coming before any change to what it has only read. Otherwise a long one
     * would run again each time that a source was rebuilt.
     */
    List<TransactionStep> toCommit(List<TransactionStep> all) {
        if (!isOneStatement) {
            return all;
        }
        Set<Long> changed = all.stream().flatMap(Expectations::tableOf).collect(Collectors.toSet());
        return all.stream()
                .filter(step -> !(step instanceof TransactionStep.Expect(Premise.SameMeaning same))
                        || same.mayBeOld()
                        || changed.contains(same.id()))
                .toList();
    }

    private static Stream<Long> tableOf(TransactionStep step) {
        return switch (step) {
            case TransactionStep.Append append -> Stream.of(append.table());
            case TransactionStep.Delete delete -> Stream.of(delete.table());
            case TransactionStep.Define _,
                    TransactionStep.Expect _,
                    TransactionStep.Advance _,
                    TransactionStep.CountAudited _ -> Stream.empty();
        };
    }

    /** Call when steps are rolled back. */
    void forget() {
        waiting.clear();
        taken.clear();
        altered.clear();
        isOneStatement = false;
    }
}
