package dev.tideline.server.keys;

import dev.tideline.columns.Batch;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plans;
import dev.tideline.storage.WriteSet;
import dev.tideline.storage.keys.RowAllowance;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys of the rows that a transaction has put among its changes to one table. No two live rows may have one of them. */
final class WrittenKeys {
    private static final int MOST_KEPT = 2 * WaitingInserts.MOST_ROWS;
    private static final long BYTES_OF_ONE = 64;
    private static final long MAX_TEXT_BYTES = 4 * WaitingInserts.MOST_BYTES;
    private static final long NEVER = -1;

    /** By the columns of the key. A key that is missing has too many to keep. */
    private final Map<List<Integer>, Set<Object>> all = new HashMap<>();

    private final Map<List<Integer>, Set<Object>> unchecked = new HashMap<>();
    private long textBytes;
    private boolean hasAny;
    private boolean hasUnchecked;
    private boolean hasUpserts;

    /** The table's committed arrivals when all were last found to be unique. */
    private long checkedAt = NEVER;

    WrittenKeys(Table table) {
        table.keys().forEach(key -> all.put(key.columns(), new HashSet<>()));
    }

    /** For rows whose keys have not been looked up. */
    void addUnchecked(Batch rows) {
        add(true, columns -> {
            Batch keys = new Batch(rows.size(), rows.columns(columns));
            List<Integer> inOrder = Plans.positions(0, columns.size());
            return IntStream.range(0, keys.size()).mapToObj(row -> KeyValues.of(inOrder, keys.row(row)));
        });
        hasUnchecked = true;
        checkedAt = NEVER;
    }

    /** For rows that the gateway has not seen, or that are many. */
    void addUnknown() {
        forgetValues();
        hasAny = true;
        hasUnchecked = true;
        checkedAt = NEVER;
    }

    /** For rows that break no key after so many committed arrivals. */
    void addResolved(List<List<Object>> rows, boolean ofUpserts, long arrivals) {
        checkedAt = !hasAny || checkedAt == arrivals ? arrivals : NEVER;
        hasUpserts |= ofUpserts;
        add(false, columns -> rows.stream().map(row -> KeyValues.of(columns, row)));
    }

    /** Call when some of the transaction's changes have been undone. */
    void noteRollback() {
        checkedAt = NEVER;
        hasUnchecked = false;
        unchecked.clear();
    }

    boolean hasAny() {
        return hasAny;
    }

    boolean hasUnchecked() {
        return hasUnchecked;
    }

    boolean areCheckedAt(long arrivals) {
        return checkedAt == arrivals;
    }

    boolean areMany() {
        return all.isEmpty();
    }

    long bytes() {
        return textBytes
                + BYTES_OF_ONE * all.values().stream().mapToLong(Set::size).sum();
    }

    /** Throws if a row that was written since the last check has the key of another. */
    void checkLatest(KeyedSnapshot snapshot) {
        if (hasUnchecked) {
            check(unchecked, snapshot);
            checkedAt = areMany() ? snapshot.arrivals() : NEVER;
        }
    }

    /** Likewise for all. An upsert is no duplicate, but has lost a race. */
    void checkAll(KeyedSnapshot snapshot) {
        checkLatest(snapshot);
        if (hasAny && checkedAt != snapshot.arrivals()) {
            try {
                check(all, snapshot);
            } catch (SqlException failure) {
                throw hasUpserts && failure.state() == SqlState.UNIQUE_VIOLATION
                        ? WriteSet.conflict("it has added one of the same keys to \""
                                + snapshot.table().name() + "\"")
                        : failure;
            }
            checkedAt = snapshot.arrivals();
        }
    }

    private void check(Map<List<Integer>, Set<Object>> some, KeyedSnapshot snapshot) {
        for (Index key : snapshot.table().keys()) {
            Optional<Object> twice = all.containsKey(key.columns())
                    ? duplicateAmong(some.getOrDefault(key.columns(), Set.of()), key.columns(), snapshot)
                    : snapshot.anyDuplicate(key.columns());
            if (twice.isPresent()) {
                throw new DuplicateKey(snapshot.table(), key, twice.get());
            }
        }
        hasUnchecked = false;
        unchecked.clear();
    }

    private static Optional<Object> duplicateAmong(Set<Object> values, List<Integer> columns, KeyedSnapshot snapshot) {
        List<Integer> inOrder = Plans.positions(0, columns.size());
        Set<Object> seen = new HashSet<>();
        return values.isEmpty()
                ? Optional.empty()
                : snapshot
                        .find(
                                columns,
                                KeyValues.toBatch(snapshot.table(), columns, values),
                                columns,
                                new RowAllowance())
                        .stream()
                        .flatMap(row -> Stream.ofNullable(KeyValues.of(inOrder, row.values())))
                        .filter(value -> !seen.add(value))
                        .findFirst();
    }

    /** @param valuesOf gives each row's value of the key with these columns, as it is asked for */
    private void add(boolean areUnchecked, Function<List<Integer>, Stream<@Nullable Object>> valuesOf) {
        hasAny = true;
        for (Map.Entry<List<Integer>, Set<Object>> key : all.entrySet()) {
            Set<Object> values = key.getValue();
            Set<Object> latest = unchecked.computeIfAbsent(key.getKey(), _ -> new HashSet<>());
            for (Iterator<@Nullable Object> more = valuesOf.apply(key.getKey()).iterator(); more.hasNext(); ) {
                Object value = more.next();
                if (value == null) {
                    continue;
                }
                textBytes += values.add(value) ? KeyValues.textBytes(value) : 0;
                if (areUnchecked) {
                    latest.add(value);
                }
                if (values.size() > MOST_KEPT || textBytes > MAX_TEXT_BYTES) {
                    forgetValues();
                    return;
                }
            }
        }
    }

    private void forgetValues() {
        all.clear();
        unchecked.clear();
        textBytes = 0;
    }
}
