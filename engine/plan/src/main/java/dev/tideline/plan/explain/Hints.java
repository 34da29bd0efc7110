package dev.tideline.plan.explain;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Small changes after which a query would wait less. Nothing is guessed: each changed plan is certified. */
public final class Hints {
    /** Each column costs a rewrite of the whole plan. */
    private static final int MOST_COLUMNS = 24;

    private record Change(String words, Plan plan) {}

    private final Function<Plan, Certificate> certifier;
    private final Certificate asWritten;

    private Hints(Function<Plan, Certificate> certifier, Certificate asWritten) {
        this.certifier = certifier;
        this.asWritten = asWritten;
    }

    /** @param certifier takes a plan that has not been rewritten, as {@code query} is */
    public static List<String> of(Plan query, Function<Plan, Certificate> certifier) {
        Certificate asWritten = certifier.apply(query);
        return asWritten.waits() == Wait.STREAMS ? List.of() : new Hints(certifier, asWritten).find(query);
    }

    private List<String> find(Plan query) {
        Optional<Change> unsorted = withoutOrder(query).map(plan -> new Change("without ORDER BY", plan));
        List<Change> changes = new ArrayList<>();
        unsorted.filter(this::helps).ifPresent(changes::add);
        withFewerColumns(query).ifPresent(changes::add);
        if (changes.isEmpty()) {
            unsorted.flatMap(first -> withFewerColumns(first.plan())
                            .map(second -> new Change(first.words() + " and " + second.words(), second.plan())))
                    .ifPresent(changes::add);
        }
        return changes.stream().map(this::sentence).toList();
    }

    private static Optional<Plan> withoutOrder(Plan plan) {
        return switch (plan) {
            case Plan.Sort sort when takesFirstBranch(sort) -> Optional.empty();
            case Plan.Sort sort ->
                Optional.of(
                        sort.limit() == Plan.Sort.ALL ? sort.input() : new Plan.Limit(sort.input(), 0, sort.limit()));
            case Plan.Project _, Plan.Limit _ ->
                withoutOrder(plan.inputs().getFirst()).map(input -> Plans.withInputs(plan, List.of(input)));
            default -> Optional.empty();
        };
    }

    /** A LIMIT 1 over a UNION ALL sorts one row of each branch by the branch's number. Nobody wrote that order. */
    private static boolean takesFirstBranch(Plan.Sort sort) {
        return sort.limit() == 1
                && sort.keys().size() == 1
                && sort.input() instanceof Plan.Union union
                && union.inputs().stream()
                        .allMatch(branch -> branch instanceof Plan.Project numbered
                                && numbered.input() instanceof Plan.Limit
                                && numbered.expressions()
                                                .get(sort.keys().getFirst().column())
                                        instanceof Expression.Literal);
    }

    /** Keeps each column, from left to right, if the rows would still leave sooner with it. */
    private Optional<Change> withFewerColumns(Plan query) {
        List<Integer> kept = new ArrayList<>();
        List<Integer> dropped = new ArrayList<>();
        if (query.columns().size() > MOST_COLUMNS) {
            return Optional.empty();
        }
        for (int column = 0; column < query.columns().size(); column++) {
            kept.add(column);
            if (!helps(new Change("", Plans.select(query, kept)))) {
                dropped.add(kept.removeLast());
            }
        }
        String names = dropped.stream()
                .map(column -> query.columns().get(column).name())
                .collect(Collectors.joining(", "));
        // A list of keys would stream, but with nothing worked out about them it answers another question.
        return Optional.of(kept)
                .filter(_ -> !kept.isEmpty() && !dropped.isEmpty())
                .map(_ -> new Change("without " + names + " in the select list", Plans.select(query, kept)))
                .filter(change -> calculates(certifier.apply(change.plan()).plan()));
    }

    private boolean helps(Change change) {
        return certifier.apply(change.plan()).waits().compareTo(asWritten.waits()) < 0;
    }

    private static boolean calculates(Plan plan) {
        return plan instanceof Plan.Grouped grouped && !grouped.calls().isEmpty()
                || plan instanceof Plan.Window
                || plan.inputs().stream().anyMatch(Hints::calculates);
    }

    private String sentence(Change change) {
        return "W" + change.words().substring(1)
                + (certifier.apply(change.plan()).waits() == Wait.STREAMS
                        ? ", this query would stream."
                        : ", each row would wait only for the partitions that can affect it.");
    }
}
