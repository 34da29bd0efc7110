package dev.tideline.cli.shell;

import dev.tideline.cli.client.RoamingClient;
import dev.tideline.plan.function.QuotingFunctions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/** What Tab offers: tables where a table must come, and otherwise keywords and the columns of the tables that are named. */
final class Completions implements Completer {
    private static final Set<String> BEFORE_TABLE = Set.of("from", "join", "into", "table", "view", "copy", "d", "dt");
    private static final List<String> KEYWORDS = List.of("""
            AGGREGATE ALL ALTER ANALYZE AND AS ASC AVG BEGIN BETWEEN BIGINT BOOLEAN BY CANCEL CASE CAST COALESCE COMMIT COPY COUNT \
            CREATE CROSS DATE DECIMAL DESC DISTINCT DOUBLE DROP ELSE END EXCEPT EXISTS EXPLAIN FALSE FILTER FROM FULL GRANT GROUP \
            HASH HAVING ILIKE IN INNER INSERT INTEGER INTERSECT INTERVAL INTO IS JOIN LATERAL LEFT LIKE LIMIT MAX MIN NOT NULL \
            OFFSET ON OR ORDER OVER PARTITION PARTITIONS PRECISION RECURSIVE RESET REVOKE RIGHT ROLLBACK ROLLUP SELECT SET SHOW \
            SMALLINT SUM TABLE TEXT THEN TIMESTAMP TRUE UNION USER USING VALUES VARCHAR VIEW WHEN WHERE WINDOW WITH""".split(" "));

    private final RoamingClient client;
    private final Map<String, List<String>> columnsByTable = new TreeMap<>();

    Completions(RoamingClient client) {
        this.client = client;
    }

    /** Names are read when Tab is pressed, and kept only until the next statement. */
    void forget() {
        columnsByTable.clear();
    }

    @Override
    public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
        if (columnsByTable.isEmpty()) {
            readNames();
        }
        String before = line.wordIndex() == 0 ? "" : line.words().get(line.wordIndex() - 1);
        if (BEFORE_TABLE.contains(before.toLowerCase(Locale.ROOT))) {
            columnsByTable.keySet().stream().map(Candidate::new).forEach(candidates::add);
            return;
        }
        keywords(line.word()).map(Candidate::new).forEach(candidates::add);
        if (line.wordIndex() > 0) {
            // With no space after it, since a comma or a parenthesis often follows.
            columns(line)
                    .distinct()
                    .forEach(name -> candidates.add(new Candidate(name, name, null, null, null, null, false)));
        }
    }

    /** In the case that is being typed. */
    private static Stream<String> keywords(String typed) {
        boolean lower = !typed.equals(typed.toUpperCase(Locale.ROOT));
        return KEYWORDS.stream().map(keyword -> lower ? keyword.toLowerCase(Locale.ROOT) : keyword);
    }

    /** Before any table is named, those of all but the system's. */
    private Stream<String> columns(ParsedLine line) {
        String qualifier = line.word().substring(0, line.word().lastIndexOf('.') + 1);
        List<String> named = columnsByTable.keySet().stream()
                .filter(table -> line.words().stream().anyMatch(table::equalsIgnoreCase))
                .toList();
        return columnsByTable.keySet().stream()
                .filter(table -> named.isEmpty() ? !table.startsWith("system.") : named.contains(table))
                .flatMap(table -> columnsByTable.get(table).stream())
                .map(column -> qualifier + column);
    }

    private void readNames() {
        try {
            client.run(
                    "SELECT CASE WHEN NOT is_on_path THEN schema_name END, relation_name, column_name"
                            + " FROM system.relations JOIN system.attributes USING (relation_id)",
                    row -> columnsByTable
                            .computeIfAbsent(
                                    (row[0] == null ? "" : spelled(row[0]) + ".") + spelled(row[1]),
                                    _ -> new ArrayList<>())
                            .add(spelled(row[2])));
        } catch (SQLException _) {
            // Keywords are still worth having, and the next statement will meet the same error and show it.
        }
    }

    private static String spelled(String name) {
        return name.matches("[a-z_][a-z0-9_]*") ? name : QuotingFunctions.delimited(name);
    }
}
