package dev.tideline.acceptance.queries;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A query, and what makes an answer to it valid. PostgreSQL is asked without the outermost LIMIT and OFFSET, since
 * among ties any choice of rows is right.
 *
 * @param order the positions, from 1, that the answer is sorted by
 * @param trueRows if the query may fail: PostgreSQL's way to list every row that could come before the error
 */
record Question(Spelling sql, List<Kind> kinds, List<Integer> order, int offset, int limit, Optional<String> trueRows) {
    static final int ALL = Integer.MAX_VALUE;

    String forTideline() {
        return sql.tideline() + (limit == ALL ? "" : " LIMIT " + limit) + (offset == 0 ? "" : " OFFSET " + offset);
    }

    /** What is wrong with a reply, given PostgreSQL's. */
    Optional<String> fault(Reply reference, Reply reply) {
        if (!Objects.equals(reference.error(), reply.error())) {
            return Optional.of("expected " + reference.summary() + ", but got " + reply.summary());
        }
        if (reply.error() == null) {
            List<List<String>> all = reference.rows();
            List<List<String>> window = all.stream().skip(offset).limit(limit).toList();
            if (window.size() != reply.rows().size()) {
                return Optional.of("expected %d rows, but got %d; extra: %s; perhaps missing: %s"
                        .formatted(
                                window.size(),
                                reply.rows().size(),
                                few(minus(reply.rows(), all)),
                                few(minus(window, reply.rows()))));
            }
            for (int row = 0; row < window.size(); row++) {
                if (!sortKey(window.get(row)).equals(sortKey(reply.rows().get(row)))) {
                    return Optional.of("row %d should sort as %s, but is %s"
                            .formatted(row, window.get(row), reply.rows().get(row)));
                }
            }
        }
        List<List<String>> extra = minus(reply.rows(), reference.rows());
        return extra.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "untrue rows: " + few(extra) + "; not given: " + few(minus(reference.rows(), reply.rows())));
    }

    private List<String> sortKey(List<String> row) {
        return order.stream().map(position -> row.get(position - 1)).toList();
    }

    /** As bags. */
    private static List<List<String>> minus(List<List<String>> these, List<List<String>> those) {
        Map<List<String>, Integer> left = new HashMap<>();
        those.forEach(row -> left.merge(row, 1, Integer::sum));
        List<List<String>> rest = new ArrayList<>();
        for (List<String> row : these) {
            if (left.merge(row, -1, Integer::sum) < 0) {
                rest.add(row);
            }
        }
        return rest;
    }

    private static String few(List<List<String>> rows) {
        return rows.size() + " " + rows.subList(0, Math.min(3, rows.size()));
    }
}
