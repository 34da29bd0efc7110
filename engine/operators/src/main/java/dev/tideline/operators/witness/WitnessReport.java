package dev.tideline.operators.witness;

import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.text.ValueText;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.explain.StepText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What EXPLAIN (WITNESS) adds to a plan: a witness for each barrier, from the top down, or word that none was found. */
public final class WitnessReport {
    /** For the rows of the two runs that are compared. Their operators reserve their own. */
    private static final long ROWS_BYTES = 16 << 20;

    private static final int MOST_ROWS_SHOWN = 4;
    private static final int LONGEST_VALUE_SHOWN = 60;

    private final MemoryBudget budget;
    private final BooleanSupplier outOfTime;
    private final List<String> lines = new ArrayList<>();

    private WitnessReport(MemoryBudget budget, BooleanSupplier outOfTime) {
        this.budget = budget;
        this.outOfTime = outOfTime;
    }

    /** @param outOfTime ends the search early, which only very many barriers or very slow expressions should need */
    public static List<String> lines(Certificate certificate, MemoryBudget memory, BooleanSupplier outOfTime) {
        if (certificate.barriers() == 0) {
            return List.of("There is no barrier, so no witness is needed.");
        }
        try (MemoryBudget budget = memory.child()) {
            budget.reserve(ROWS_BYTES);
            WitnessReport report = new WitnessReport(budget, outOfTime);
            report.visit(certificate, certificate.plan());
            return report.lines;
        }
    }

    /** @param above the nearest step above that can run by itself, as a part of a recursion's step cannot */
    private void visit(Certificate step, Plan above) {
        Plan runnable = Plans.readsFound(step.plan()) ? above : step.plan();
        if (step.delay() == Wait.BARRIER) {
            explain(StepText.of(step.plan()), runnable);
        }
        step.inputs().forEach(input -> visit(input, runnable));
    }

    private void explain(String barrier, Plan step) {
        if (!readsOnlyStoredTables(step)) {
            addNone(barrier, "It reads a series, whose rows cannot be invented.");
            return;
        }
        WitnessSearch search = new WitnessSearch(step, budget, outOfTime);
        Optional<Counterexample> found = search.inventor().tables().isEmpty() ? Optional.empty() : search.find();
        if (found.isEmpty()) {
            addNone(
                    barrier,
                    outOfTime.getAsBoolean()
                            ? "The search ran out of time."
                            : "No late rows that were tried made an early row false.");
            return;
        }
        Counterexample witness = found.get();
        lines.add("Witness for: " + barrier);
        addTables("Suppose that the finished partitions hold:", witness.finished(), search.inventor());
        boolean sorts = step instanceof Plan.Sort;
        addResult(
                sorts ? "Without waiting, this step would begin with:" : "Without waiting, this step would send:",
                sorts ? witness.early().subList(0, 1) : Counterexample.lost(witness.early(), witness.complete()),
                step);
        addTables("But a late partition may hold:", witness.late(), search.inventor());
        addResult(
                sorts ? "Then its true result begins with:" : "Then its true result is:",
                sorts ? witness.complete().stream().limit(1).toList() : witness.complete(),
                step);
    }

    private static boolean readsOnlyStoredTables(Plan step) {
        return step instanceof Plan.Scan scan
                ? scan.isStored()
                : step.inputs().stream().allMatch(WitnessReport::readsOnlyStoredTables);
    }

    private void addNone(String barrier, String why) {
        lines.add("No witness for: " + barrier);
        lines.add("  " + why + " The step still waits, since no rule proves that it need not.");
    }

    private void addTables(String heading, List<TinyRow> rows, RowInventor inventor) {
        lines.add("  " + heading);
        for (TinyRow row : rows) {
            String values = print(inventor.relevant(row.table()), row.table().columns(), row.values());
            lines.add("    " + row.table().name() + " " + values + times(row.copies()));
        }
        if (rows.isEmpty()) {
            lines.add("    no rows");
        }
    }

    private void addResult(String heading, List<List<Object>> rows, Plan step) {
        lines.add("  " + heading);
        List<Integer> all = IntStream.range(0, step.columns().size()).boxed().toList();
        List<List<Object>> different = rows.stream().distinct().toList();
        different.stream()
                .limit(MOST_ROWS_SHOWN)
                .forEach(row ->
                        lines.add("    " + print(all, step.columns(), row) + times(Collections.frequency(rows, row))));
        if (different.size() > MOST_ROWS_SHOWN) {
            lines.add("    and " + (different.size() - MOST_ROWS_SHOWN) + " more");
        } else if (rows.isEmpty()) {
            lines.add("    no rows");
        }
    }

    private static String times(int copies) {
        return copies == 1 ? "" : ", " + copies + " times";
    }

    private static String print(List<Integer> shown, List<Column> columns, List<Object> row) {
        if (shown.isEmpty()) {
            return "(a row)";
        }
        return shown.stream()
                .map(index -> columns.get(index).name() + " = " + print(columns.get(index), row.get(index)))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private static String print(Column column, Object value) {
        if (value == null) {
            return "NULL";
        }
        String text = ValueText.format(column.type(), value);
        if (text.codePointCount(0, text.length()) > LONGEST_VALUE_SHOWN) {
            text = text.substring(0, text.offsetByCodePoints(0, LONGEST_VALUE_SHOWN)) + "...";
        }
        return switch (column.type().kind()) {
            case TEXT,
                    DATE,
                    TIMESTAMP,
                    TIMESTAMPTZ,
                    INTERVAL,
                    TIME,
                    UUID,
                    BYTEA,
                    JSON,
                    JSONB,
                    GEOMETRY,
                    GEOGRAPHY,
                    BPCHAR,
                    ENUM,
                    ARRAY,
                    RECORD,
                    OID,
                    REGCLASS,
                    REGTYPE,
                    REGPROC,
                    REGNAMESPACE,
                    REGROLE,
                    CHAR,
                    INT2VECTOR,
                    OIDVECTOR,
                    PLACED_ELEMENT -> "'" + text.replace("'", "''") + "'";
            case BOOLEAN -> String.valueOf((long) value != 0);
            case SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC, DOUBLE, REAL -> text;
        };
    }
}
