package dev.tideline.drill.model;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * One client's rows of a table that is corrected all the time. The client takes its steps in order, so its rows follow from
 * how many it has taken. No two clients touch the same row, though their rows share segments.
 */
public final class Claims {
    public static final String TABLE = "claims";
    public static final String CREATE = """
            CREATE TABLE claims (owner INTEGER NOT NULL, n INTEGER NOT NULL, amount BIGINT NOT NULL)
            PARTITION BY HASH (n) PARTITIONS 20""";

    /** A step adds rows with numbers of its own, so one that has been deleted is never added again. */
    private static final int NUMBERS_PER_STEP = 80;

    private static final int STEPS_KEPT = 12;

    private final int owner;
    private final SortedMap<Integer, Long> amounts = new TreeMap<>();
    private int steps;

    public Claims(int owner) {
        this.owner = owner;
    }

    public static String query(int owner) {
        return "SELECT n, amount FROM claims WHERE owner = " + owner;
    }

    public List<String> rows() {
        List<String> rows = new ArrayList<>();
        amounts.forEach((n, amount) -> rows.add(Oracle.line(n, amount)));
        return rows;
    }

    /** Takes the next step, and returns its statements, which are one transaction. */
    public List<String> step() {
        SplittableRandom random = new SplittableRandom(owner * 1_000_003L + steps);
        int first = ++steps * NUMBERS_PER_STEP;
        int modulus = random.nextInt(2, 30);
        return switch (random.nextInt(6)) {
            case 0 -> List.of(insert(first));
            case 1 -> List.of(delete(modulus));
            case 2 -> List.of(update(modulus));
            case 3 -> List.of(merge(first, modulus));
            case 4 -> List.of(expire(first - STEPS_KEPT * NUMBERS_PER_STEP));
            default -> List.of(insert(first), update(modulus), delete(modulus + 1));
        };
    }

    private String insert(int first) {
        for (int n = first; n < first + NUMBERS_PER_STEP; n++) {
            amounts.put(n, 0L);
        }
        return "INSERT INTO claims SELECT %d, n, 0 FROM generate_series(%d, %d) s(n)"
                .formatted(owner, first, first + NUMBERS_PER_STEP - 1);
    }

    private String delete(int modulus) {
        amounts.keySet().removeIf(n -> n % modulus == 1);
        return "DELETE FROM claims WHERE owner = %d AND n %% %d = 1".formatted(owner, modulus);
    }

    private String expire(int before) {
        amounts.headMap(before).clear();
        return "DELETE FROM claims WHERE owner = %d AND n < %d".formatted(owner, before);
    }

    private String update(int modulus) {
        amounts.replaceAll((n, amount) -> n % modulus == 0 ? amount + steps : amount);
        return "UPDATE claims SET amount = amount + %d WHERE owner = %d AND n %% %d = 0"
                .formatted(steps, owner, modulus);
    }

    private String merge(int first, int modulus) {
        int from = first - 2 * NUMBERS_PER_STEP;
        int to = first + NUMBERS_PER_STEP - 1;
        for (int n = from; n <= to; n++) {
            if (n >= first) {
                amounts.put(n, 1L);
            } else {
                amounts.computeIfPresent(n, (old, amount) -> old % modulus == 0 ? null : amount + 1);
            }
        }
        return """
                MERGE INTO claims c USING generate_series(%d, %d) s(n) ON c.owner = %d AND c.n = s.n
                WHEN MATCHED AND s.n %% %d = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = amount + 1
                WHEN NOT MATCHED AND n >= %d THEN INSERT VALUES (%d, n, 1)""".formatted(from, to, owner, modulus, first, owner);
    }
}
