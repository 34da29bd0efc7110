package dev.tideline.plan.check;

import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;

/** Checks that the rows of each group, or window, can come only from the segments that its seal waits for. */
record SealCheck(Snapshot snapshot) {
    boolean holds(Certificate certificate) {
        Plan plan = certificate.plan();
        if (plan instanceof Plan.Join) {
            return certificate.release() instanceof Release.ByPartition(var columns)
                    && PartitionCheck.holds(certificate, columns);
        }
        List<Integer> keyColumns =
                plan instanceof Plan.Window window ? window.partition() : ((Plan.Grouped) plan).keys();
        List<Integer> positions = switch (certificate.release()) {
            case Release.ByPartition seal -> seal.keys();
            case Release.ByRange seal -> List.of(seal.key());
            case Release.ByRanges seal ->
                seal.scans().stream().map(Release.ByRange::key).distinct().toList();
            default -> List.of();
        };
        if (positions.isEmpty() || positions.stream().anyMatch(key -> key < 0 || key >= keyColumns.size())) {
            return false;
        }
        if (certificate.release() instanceof Release.ByPartition) {
            return PartitionCheck.holds(
                    certificate, positions.stream().map(keyColumns::get).toList());
        }
        Certificate input = certificate.inputs().getFirst();
        List<Expression> keys = positions.stream()
                .map(keyColumns::get)
                .<Expression>map(
                        column -> new Reference(column, input.plan().types().get(column)))
                .toList();
        if (certificate.release() instanceof Release.ByRanges(List<Release.ByRange> scans)) {
            Iterator<Release.ByRange> claims = scans.iterator();
            return plan instanceof Plan.Grouped
                    && keys.size() == 1
                    && confinedToScans(input, keys, claims)
                    && !claims.hasNext();
        }
        return confined(input, keys, (Release.ByRange) certificate.release());
    }

    /** Carries one key down both sides of unions and the left of joins. Each scan uses up the next claim. */
    private boolean confinedToScans(Certificate step, List<Expression> key, Iterator<Release.ByRange> claims) {
        if (key.contains(null) || step.release() instanceof Release.AtEnd) {
            return false;
        }
        return switch (step.plan()) {
            case Plan.Scan scan -> claims.hasNext() && matches(scan, key, claims.next());
            case Plan.Filter _, Plan.Project _ ->
                confinedToScans(step.inputs().getFirst(), below(step.plan(), key), claims);
            case Plan.Union _ ->
                step.release() instanceof Release.AtOnce
                        && step.inputs().stream().allMatch(input -> confinedToScans(input, key, claims));
            case Plan.Join join ->
                join.kind() != JoinKind.FULL
                        && !step.release().isSealed()
                        && endsWithItsPieces(join.right())
                        && confinedToScans(step.inputs().getFirst(), below(join, key), claims);
            default -> false;
        };
    }

    static boolean endsWithItsPieces(Plan plan) {
        return !(plan instanceof Plan.Recursion || plan instanceof Plan.WorkTable)
                && plan.inputs().stream().allMatch(SealCheck::endsWithItsPieces);
    }

    /** Carries the keys down to the scan, where they must be what the seal says they are. */
    private boolean confined(Certificate step, List<Expression> keys, Release.ByRange seal) {
        if (keys.contains(null) || step.release() instanceof Release.AtEnd) {
            return false;
        }
        return switch (step.plan()) {
            case Plan.Scan scan -> matches(scan, keys, seal);
            case Plan.Filter _, Plan.Project _ -> confined(step.inputs().getFirst(), below(step.plan(), keys), seal);
            // An inner step must itself have let go of a key's rows by the time that key's segments are in.
            case Plan.Grouped _, Plan.Window _ ->
                step.release() instanceof Release.AtOnce
                        && confined(step.inputs().getFirst(), below(step.plan(), keys), seal);
            default -> false;
        };
    }

    private boolean matches(Plan.Scan scan, List<Expression> keys, Release.ByRange seal) {
        Reference column = new Reference(
                seal.ordinal(), scan.table().columns().get(seal.ordinal()).type());
        return OrderCheck.neverDecreases(seal.mapping(), statistics(scan, seal.ordinal()))
                && below(scan, keys).getFirst().equals(expand(seal.mapping(), _ -> column));
    }

    /** Null unless the snapshot has that very table. */
    private ColumnStatistics statistics(Plan.Scan scan, int ordinal) {
        TableSnapshot table = snapshot.tables().get(scan.table().name());
        return table == null || table.table().id() != scan.table().id() ? null : table.statistics(ordinal);
    }

    /** The same values in terms of what the step reads; null for one that depends on other rows. */
    private static List<Expression> below(Plan step, List<Expression> expressions) {
        UnaryOperator<Expression> definition = column -> {
            int position = ((Reference) column).column();
            return switch (step) {
                case Plan.Project project -> project.expressions().get(position);
                case Plan.Scan scan -> new Reference(scan.ordinals().get(position), column.type());
                case Plan.Grouped grouped ->
                    position < grouped.keys().size()
                            ? new Reference(grouped.keys().get(position), column.type())
                            : null;
                case Plan.Join join -> position < join.left().columns().size() ? column : null;
                case Plan.Window window -> position < window.input().columns().size() ? column : null;
                default -> column;
            };
        };
        List<Expression> expanded = new ArrayList<>();
        expressions.forEach(expression -> expanded.add(expand(expression, definition)));
        return expanded;
    }

    private static Expression expand(Expression expression, UnaryOperator<Expression> definition) {
        if (!(expression instanceof Call call)) {
            return expression instanceof Reference ? definition.apply(expression) : expression;
        }
        List<Expression> arguments = call.arguments().stream()
                .map(argument -> expand(argument, definition))
                .toList();
        return arguments.contains(null) ? null : new Call(call.function(), arguments, call.type());
    }
}
