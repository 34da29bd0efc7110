package dev.tideline.acceptance.sql;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes to a table with two keys and a check, from so few values that most of them conflict. */
record RandomUpserts(Random random) {
    static final List<String> SET_UP = List.of(
            "CREATE TYPE step AS ENUM ('new', 'moving', 'done')",
            "CREATE TABLE keyed (id int, port char(2), code int UNIQUE, state step, n int CHECK (n < 40), PRIMARY KEY (id, port))");

    /** None changes the keys of several rows, which PostgreSQL checks in the order in which they lie. */
    String statement() {
        return switch (random.nextInt(10)) {
            case 0 -> "INSERT INTO keyed VALUES " + rows();
            case 1 ->
                "INSERT INTO keyed VALUES %s ON CONFLICT %s DO NOTHING RETURNING *"
                        .formatted(rows(), pick("", "(id, port)", "(code)"));
            case 2 ->
                "UPDATE keyed SET %s WHERE (id, port) = (%s)"
                        .formatted(pick("id = id + 1", "code = " + code(), "port = 'b'"), key());
            case 3 -> "UPDATE keyed SET n = n + 5 WHERE state >= " + state();
            case 4 ->
                "DELETE FROM keyed WHERE "
                        + pick("id = " + random.nextInt(12), "n > 20", "port = 'a ' AND state = 'done'");
            case 5 ->
                ("MERGE INTO keyed k USING (SELECT %d AS id) s ON k.id = s.id AND port = 'a' WHEN MATCHED THEN %s"
                                + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'a', %s, 'new', 0)")
                        .formatted(random.nextInt(12), pick("DELETE", "UPDATE SET n = 0"), code());
            case 6 ->
                "INSERT INTO keyed SELECT (id + 5) %% 12, port, NULL, state, 1 FROM keyed WHERE id < %d ON CONFLICT (id, port) %s"
                        .formatted(random.nextInt(12), update());
            default ->
                "INSERT INTO keyed VALUES %s ON CONFLICT %s %s"
                        .formatted(rows(), pick("(id, port)", "(id, port)", "(code)"), update());
        };
    }

    private String update() {
        return "DO UPDATE SET %s %s %s"
                .formatted(
                        pick(
                                "n = excluded.n, state = excluded.state",
                                "n = (keyed.n + excluded.n) % 40",
                                "state = 'done'"),
                        pick("", "WHERE excluded.state > keyed.state", "WHERE keyed.n < 10"),
                        pick("", "RETURNING id, port, n"));
    }

    private String rows() {
        return Stream.generate(() -> "(%s, %s, %s, %d)".formatted(key(), code(), state(), random.nextInt(20)))
                .limit(1 + random.nextInt(3))
                .collect(Collectors.joining(", "));
    }

    private String key() {
        return random.nextInt(12) + ", " + pick("'a'", "'a '", "'b'");
    }

    private String code() {
        return pick("NULL", Integer.toString(random.nextInt(25)));
    }

    private String state() {
        return pick("'new'", "'moving'", "'done'");
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
