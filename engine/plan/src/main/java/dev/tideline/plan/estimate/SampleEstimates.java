package dev.tideline.plan.estimate;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/** The part of {@link Estimates} that goes by samples. Each answer is empty where they show too little. */
@SuppressWarnings("ReferenceEquality") // Two equal scans in one plan are two inputs.
final class SampleEstimates {
    /** With fewer, a count of pairs is mostly chance. */
    private static final double ENOUGH_MATCHES = 8;

    /** Fewer rows say nothing of how many values there are, unless they are all the rows. */
    private static final int ENOUGH_ROWS = 4;

    private final Samples samples;
    private final Estimates estimates;
    private final Bounds bounds;
    private final IdentityHashMap<Plan, Optional<SampledRows>> knownRows = new IdentityHashMap<>();

    SampleEstimates(Samples samples, Estimates estimates, Bounds bounds) {
        this.samples = samples;
        this.estimates = estimates;
        this.bounds = bounds;
    }

    boolean hasAny() {
        return !samples.byTableId().isEmpty();
    }

    /**
     * The share of a table's rows that pass a filter on its scan.
     *
     * @param guess gives that share for some conjuncts without a sample
     */
    OptionalDouble share(Plan.Filter filter, ToDoubleFunction<List<Expression>> guess) {
        if (!(filter.input() instanceof Plan.Scan scan) || rows(filter, scan).isEmpty()) {
            return OptionalDouble.empty();
        }
        SampledRows passing = rows(filter, scan).orElseThrow();
        TableSample sample = passing.sample();
        List<Expression> conjuncts = Expressions.conjuncts(filter.condition());
        double rest = guess.applyAsDouble(conjuncts.stream()
                .filter(conjunct -> !sample.canTry(overOrdinals(conjunct, scan)))
                .toList());
        if (passing.count() > 0) {
            return OptionalDouble.of(rest * passing.count() / passing.tested());
        }
        // The rows that came after the sample was drawn may be just those that are wanted.
        double unseen = 1 - sample.tableRows() / estimates.rows(scan);
        return OptionalDouble.of(Math.min(guess.applyAsDouble(conjuncts), Math.max(0.5 / passing.tested(), unseen)));
    }

    /** How many values a column has in its whole table. */
    OptionalDouble domain(Plan.Scan scan, int ordinal) {
        return rows(scan, scan).filter(rows -> rows.sample().has(ordinal)).stream()
                .mapToDouble(rows -> rows.distinct(List.of(ordinal)))
                .findFirst();
    }

    /**
     * The share of all pairs of rows whose keys are equal. It goes by the filtered tables that the keys come from, so it is
     * the same in whatever order they are joined.
     *
     * @param guess stands in for a pair of tables whose samples seldom meet
     */
    OptionalDouble matchingShare(Plan.Join join, Plan.Join.Key key, double guess) {
        if (!hasAny()) {
            return OptionalDouble.empty();
        }
        double matching = 0;
        double pairs = 0;
        for (ColumnOrigin left : ColumnOrigin.ofBranches(join.left(), key.left())) {
            for (ColumnOrigin right : ColumnOrigin.ofBranches(join.right(), key.right())) {
                double these = estimates.rows(left.base()) * estimates.rows(right.base());
                matching += these
                        * matchingShare(left, right, guess)
                        * Math.max(
                                crowding(join.left(), key.left(), left, right),
                                crowding(join.right(), key.right(), right, left));
                pairs += these;
            }
        }
        return pairs == 0 ? OptionalDouble.empty() : OptionalDouble.of(matching / pairs);
    }

    /**
     * Among how many values a key of several columns is spread, going by how often two whole tables' samples meet on it.
     *
     * @param guess is right if one side's keys refer to the other's
     */
    double spread(Plan.Join join, double guess, double ifIndependent) {
        List<ColumnOrigin> left = new ArrayList<>();
        List<ColumnOrigin> right = new ArrayList<>();
        for (Plan.Join.Key key : join.keys()) {
            ColumnOrigin.of(join.left(), key.left())
                    .filter(it -> rows(it).isPresent())
                    .ifPresent(left::add);
            ColumnOrigin.of(join.right(), key.right())
                    .filter(it -> rows(it).isPresent())
                    .ifPresent(right::add);
        }
        if (!isOneTable(left, join.keys().size())
                || !isOneTable(right, join.keys().size())) {
            return guess;
        }
        SampledRows these = rows(left.getFirst()).orElseThrow().sample().all();
        SampledRows those = rows(right.getFirst()).orElseThrow().sample().all();
        double pairs = (double) these.count() * those.count();
        double matches = these.matches(
                left.stream().map(ColumnOrigin::ordinal).toList(),
                those,
                right.stream().map(ColumnOrigin::ordinal).toList());
        if (matches >= ENOUGH_MATCHES) {
            return pairs / matches;
        }
        boolean neitherRefers = matches < 2
                && pairs
                        >= ENOUGH_MATCHES
                                * Math.max(
                                        these.sample().tableRows(),
                                        those.sample().tableRows());
        return Math.max(Math.max(guess, pairs / (matches + 3)), neitherRefers ? ifIndependent : 0);
    }

    private static boolean isOneTable(List<ColumnOrigin> columns, int count) {
        return columns.size() == count
                && columns.stream()
                        .allMatch(column -> column.scan() == columns.getFirst().scan());
    }

    /**
     * A calendar has far more days than any table of events. Those that other joins have left of it are taken to be among
     * the days that have events, and so are this many times likelier to match than its days in general.
     */
    private double crowding(Plan side, int column, ColumnOrigin own, ColumnOrigin other) {
        double dropped = estimates.rows(own.base()) / estimates.rows(side);
        if (side == own.base() || own.base() != own.scan()) {
            return 1;
        }
        double wider = span(own) / span(other);
        double bySpan = dropped > 1 && wider > 1 ? Math.min(dropped, wider) : 1;
        // The same holds for the weeks of the days that have been joined to such a table.
        return ColumnOrigin.of(side, column).flatMap(this::rows).stream()
                .mapToDouble(all -> (double) all.count()
                        / Math.max(1, reached(side, column, own, all).count()))
                .reduce(bySpan, Math::max);
    }

    /** Those of a table's rows whose keys are within the bounds of what they have been joined to. */
    private SampledRows reached(Plan plan, int column, ColumnOrigin origin, SampledRows all) {
        SampledRows rows = all;
        for (Partner partner : partners(plan, column, origin)) {
            Range keys = bounds.column(partner.input, partner.column);
            if (keys.low() instanceof Long low && keys.high() instanceof Long high) {
                rows = rows.within(partner.ownOrdinal, low, high);
            }
        }
        return rows;
    }

    /** Whether a semi join has left only some of the column's values, as it does when a join's keys are passed down. */
    boolean isNarrowed(Plan plan, int column) {
        return hasAny()
                && ColumnOrigin.of(plan, column)
                        .filter(origin -> partners(plan, column, origin, EnumSet.of(JoinKind.SEMI)).stream()
                                .anyMatch(partner -> partner.ownOrdinal == origin.ordinal()))
                        .isPresent();
    }

    /** NaN if it is unknown. */
    private double span(ColumnOrigin key) {
        Range range = bounds.column(key.scan(), key.scan().ordinals().indexOf(key.ordinal()));
        return range.low() instanceof Long low && range.high() instanceof Long high
                ? (double) high - low + 1
                : Double.NaN;
    }

    private double matchingShare(ColumnOrigin leftKey, ColumnOrigin rightKey, double guess) {
        SampledRows left = rows(leftKey).orElse(null);
        SampledRows right = rows(rightKey).orElse(null);
        if (left == null || right == null || left.count() == 0 || right.count() == 0) {
            return guess;
        }
        double matches = left.matches(List.of(leftKey.ordinal()), right, List.of(rightKey.ordinal()));
        double pairs = (double) left.count() * right.count();
        return matches >= ENOUGH_MATCHES
                ? matches / pairs
                : Math.clamp(guess, matches / 2 / pairs, (matches + 3) / pairs);
    }

    /**
     * How many combinations of these columns a step's rows are drawn from. Columns of one table are counted together,
     * among the rows that its filter and its joins leave.
     */
    OptionalDouble combinations(Plan plan, List<Integer> columns) {
        if (!hasAny()) {
            return OptionalDouble.empty();
        }
        Map<SampledRows, List<Integer>> byTable = new LinkedHashMap<>();
        double all = 1;
        for (int column : columns) {
            Optional<SampledRows> rows = ColumnOrigin.of(plan, column).flatMap(this::rows);
            if (rows.isPresent()) {
                byTable.computeIfAbsent(rows.get(), _ -> new ArrayList<>()).add(column);
            } else {
                all *= valuesOfFormula(plan, column);
            }
        }
        for (Map.Entry<SampledRows, List<Integer>> table : byTable.entrySet()) {
            all *= ofOneTable(plan, table.getValue(), table.getKey());
        }
        return OptionalDouble.of(Math.min(all, Math.min(byForeignKeys(plan, columns), byBranches(plan, columns))));
    }

    /** A bound on the same, if all come from one union: no row has one branch's value beside another's. */
    private double byBranches(Plan plan, List<Integer> columns) {
        if (columns.size() < 2 || !(ColumnOrigin.maker(plan, columns.getFirst()).input() instanceof Plan.Union union)) {
            return Double.POSITIVE_INFINITY;
        }
        List<Integer> made = columns.stream()
                .map(column -> ColumnOrigin.maker(plan, column))
                .filter(source -> source.input() == union)
                .map(ColumnOrigin.Source::column)
                .toList();
        return made.size() < columns.size()
                ? Double.POSITIVE_INFINITY
                : union.inputs().stream()
                        .mapToDouble(branch -> estimates.distinct(branch, made))
                        .sum();
    }

    /**
     * A bound on the same, for a large table that is joined to small ones. Its keys for them determine their columns, and
     * whether a row is kept. So its own sample shows if, say, all the lines of an order have one customer and one day.
     */
    private double byForeignKeys(Plan plan, List<Integer> columns) {
        List<Link> links = new ArrayList<>();
        if (!addLinks(plan, links) || links.isEmpty()) {
            return Double.POSITIVE_INFINITY;
        }
        ColumnOrigin facts =
                Collections.max(links, Comparator.comparingDouble(link -> estimates.rows(link.from.scan()))).from;
        Set<Integer> ordinals = new TreeSet<>();
        for (Link link : links) {
            if (link.from.scan() != facts.scan()) {
                return Double.POSITIVE_INFINITY;
            }
            if (link.to.base() != link.to.scan()) {
                ordinals.add(link.from.ordinal());
            }
        }
        for (int column : columns) {
            ColumnOrigin origin = ColumnOrigin.of(plan, column).orElse(null);
            if (origin == null) {
                return Double.POSITIVE_INFINITY;
            }
            if (origin.scan() == facts.scan()) {
                ordinals.add(origin.ordinal());
            }
            links.stream()
                    .filter(link -> link.to.scan() == origin.scan())
                    .forEach(link -> ordinals.add(link.from.ordinal()));
        }
        return rows(facts.base(), facts.scan())
                .filter(rows -> rows.count() >= ENOUGH_ROWS && ordinals.stream().allMatch(rows.sample()::has))
                .map(rows -> Math.max(
                        1, rows.distinct(List.copyOf(ordinals)) * estimates.rows(plan) / estimates.rows(facts.base())))
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** A key of a join, from the larger table to the smaller. */
    private record Link(ColumnOrigin from, ColumnOrigin to) {}

    /** False unless the plan only filters tables, and joins them by their columns. */
    private boolean addLinks(Plan plan, List<Link> links) {
        if (plan instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && !join.keys().isEmpty()) {
            for (Plan.Join.Key key : join.keys()) {
                ColumnOrigin left = ColumnOrigin.of(join.left(), key.left()).orElse(null);
                ColumnOrigin right = ColumnOrigin.of(join.right(), key.right()).orElse(null);
                if (left == null || right == null) {
                    return false;
                }
                links.add(
                        estimates.rows(left.scan()) >= estimates.rows(right.scan())
                                ? new Link(left, right)
                                : new Link(right, left));
            }
            return addLinks(join.left(), links) && addLinks(join.right(), links);
        }
        return plan instanceof Plan.Scan
                || (Plans.isRowByRow(plan) && addLinks(plan.inputs().getFirst(), links));
    }

    /** A formula has no more values than its arguments have combinations, and a union no more than its branches together. */
    private double valuesOfFormula(Plan plan, int column) {
        ColumnOrigin.Source at = ColumnOrigin.maker(plan, column);
        int made = at.column();
        double values = switch (at.input()) {
            case Plan.Project project ->
                estimates.distinct(
                        project.input(),
                        Expressions.columnsUsed(project.expressions().get(made)).stream()
                                .boxed()
                                .toList());
            case Plan.Union union ->
                union.inputs().stream()
                        .mapToDouble(branch -> estimates.distinct(branch, List.of(made)))
                        .sum();
            default -> Double.POSITIVE_INFINITY;
        };
        return Math.min(values, estimates.domain(plan, column));
    }

    private double ofOneTable(Plan plan, List<Integer> columns, SampledRows filtered) {
        List<Integer> ordinals = new ArrayList<>();
        SampledRows rows = filtered;
        double most = 1;
        double fewest = 1;
        Plan base = plan;
        for (int column : columns) {
            ColumnOrigin origin = ColumnOrigin.of(plan, column).orElseThrow();
            base = origin.base();
            ordinals.add(origin.ordinal());
            double values = estimates.domain(plan, column);
            // A long tail of rare values hides from a sample, but not from the segments' own counts.
            fewest = Math.max(fewest, values * estimates.rows(base) / estimates.rows(origin.scan()));
            for (Partner partner : partners(plan, column, origin)) {
                if (partner.ownOrdinal == origin.ordinal()) {
                    values = Math.min(values, estimates.distinct(partner.input, List.of(partner.column)));
                }
            }
            most *= values;
            rows = reached(plan, column, origin, rows);
        }
        boolean shows = rows.count() >= ENOUGH_ROWS || rows.rate() == 1;
        double seen = shows ? rows.distinct(ordinals) : estimates.rows(base);
        return Math.max(1, Math.min(most, rows == filtered ? Math.max(seen, fewest) : seen));
    }

    /** A column that a join has shown to equal one of a table's. */
    private record Partner(int ownOrdinal, Plan input, int column) {}

    /** Those of the joins between a step and the table that its column comes from. */
    private List<Partner> partners(Plan plan, int column, ColumnOrigin origin) {
        return partners(plan, column, origin, EnumSet.of(JoinKind.INNER, JoinKind.SEMI));
    }

    private List<Partner> partners(Plan plan, int column, ColumnOrigin origin, Set<JoinKind> kinds) {
        List<Partner> partners = new ArrayList<>();
        ColumnOrigin.Source at = new ColumnOrigin.Source(plan, column);
        while (at.input() != origin.base()) {
            if (at.input() instanceof Plan.Join join && kinds.contains(join.kind())) {
                boolean onLeft = at.column() < Plans.width(join.left());
                for (Plan.Join.Key key : join.keys()) {
                    ColumnOrigin.of(onLeft ? join.left() : join.right(), onLeft ? key.left() : key.right())
                            .filter(own ->
                                    own.base() == origin.base() && rows(own).isPresent())
                            .ifPresent(own -> partners.add(new Partner(
                                    own.ordinal(),
                                    onLeft ? join.right() : join.left(),
                                    onLeft ? key.right() : key.left())));
                }
            }
            at = ColumnOrigin.source(at.input(), at.column()).orElseThrow();
        }
        return partners;
    }

    private Optional<SampledRows> rows(ColumnOrigin origin) {
        return rows(origin.base(), origin.scan()).filter(rows -> rows.sample().has(origin.ordinal()));
    }

    private Optional<SampledRows> rows(Plan base, Plan.Scan scan) {
        if (!scan.isStored() || !hasAny()) {
            return Optional.empty();
        }
        return knownRows.computeIfAbsent(
                base,
                _ -> samples.of(scan.table()).flatMap(sample -> {
                    List<Expression> conjuncts = base instanceof Plan.Filter filter
                            ? Expressions.conjuncts(overOrdinals(filter.condition(), scan))
                            : List.of();
                    return sample.where(Expressions.and(
                            conjuncts.stream().filter(sample::canTry).toList()));
                }));
    }

    private static Expression overOrdinals(Expression condition, Plan.Scan scan) {
        return Expressions.remap(condition, scan.ordinals()::get);
    }
}
