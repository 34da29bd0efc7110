package dev.tideline.dataflow.seal;

import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Release;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Settles a key once its condition would hold even if every unmerged row did its worst to the sums. */
final class MarginSeal implements Seal {
    /** A worst case in doubles is rounded three times, by half a place each, and two of them are compared. */
    private static final int PLACES_OF_SLACK = 4;

    private final Plan.Having step;
    private final Map<Integer, Harm> harmOfColumn = new HashMap<>();

    MarginSeal(Plan.Having step, Release.ByMargin release, ScannedSplits read) {
        this.step = step;
        release.sums().forEach(sum -> harmOfColumn.put(step.keys().size() + sum.call(), new Harm(sum, read)));
    }

    @Override
    public Optional<Expression> after(int[] splits) {
        harmOfColumn.values().forEach(harm -> harm.merged(splits));
        return Optional.of(Expressions.replace(
                step.condition(),
                value -> harmOfColumn.containsKey(value.column())
                        ? harmOfColumn.get(value.column()).doneTo(value)
                        : value));
    }

    /** The most that the unmerged rows could move one sum the wrong way, if they were all in one group. */
    private static final class Harm {
        private final List<BigDecimal> ofSplit = new ArrayList<>();
        private BigDecimal unmerged;

        Harm(Release.ByMargin.Sum sum, ScannedSplits read) {
            List<Segment> segments = read.segmentOfEachSplit();
            List<Split> splits = read.splits();
            BigDecimal slack = slack(segments.stream().distinct().toList(), sum.ordinal());
            for (int split = 0; split < splits.size(); split++) {
                ColumnStatistics column = segments.get(split).statistics().get(sum.ordinal());
                BigDecimal worst = !column.hasValues()
                        ? BigDecimal.ZERO
                        : sum.least()
                                ? exact(column.minimum()).min(BigDecimal.ZERO)
                                : exact(column.maximum()).max(BigDecimal.ZERO);
                long rows = ((SplitData.Scan) splits.get(split).work())
                        .morsels().stream()
                                .mapToLong(morsel -> morsel.toRow() - morsel.fromRow())
                                .sum();
                long values = Math.min(rows, column.rows() - column.nulls());
                ofSplit.add(worst.multiply(BigDecimal.valueOf(values)).add(sum.least() ? slack.negate() : slack));
            }
            unmerged = ofSplit.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
        }

        void merged(int[] splits) {
            for (int split : splits) {
                unmerged = unmerged.subtract(ofSplit.get(split));
            }
        }

        /** The planner has shown that no total of the column's values overflows. */
        Expression doneTo(Expression sum) {
            Object harm = switch (sum.type().layout()) {
                case LONG -> unmerged.longValueExact();
                case WIDE -> unmerged.toBigIntegerExact();
                case DOUBLE -> unmerged.doubleValue();
                case TEXT -> throw new IllegalArgumentException("Text has no sum");
            };
            return new Call(Function.ADD, List.of(sum, new Literal(harm, sum.type())), sum.type());
        }

        /** With this much more harm from each split, rounding cannot make the worst case turn back as splits are merged. */
        private static BigDecimal slack(List<Segment> segments, int ordinal) {
            double largestTotal = 0;
            for (Segment segment : segments) {
                ColumnStatistics column = segment.statistics().get(ordinal);
                if (column.minimum() instanceof Double least && column.maximum() instanceof Double greatest) {
                    largestTotal += Math.max(-least, greatest) * segment.rows();
                }
            }
            return largestTotal == 0 ? BigDecimal.ZERO : new BigDecimal(PLACES_OF_SLACK * Math.ulp(2 * largestTotal));
        }

        /** A decimal stays unscaled, as its sum has the same scale. */
        private static BigDecimal exact(Object number) {
            return switch (number) {
                case Double real -> new BigDecimal(real);
                case BigInteger wide -> new BigDecimal(wide);
                default -> BigDecimal.valueOf((Long) number);
            };
        }
    }
}
