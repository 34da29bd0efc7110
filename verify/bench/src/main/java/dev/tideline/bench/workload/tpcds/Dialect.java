package dev.tideline.bench.workload.tpcds;

import java.util.List;

/** Turns a filled template into PostgreSQL's SQL. Tideline and DuckDB are both given the result. */
final class Dialect {
    private record Rule(String pattern, String replacement) {}

    private static final List<Rule> RULES = List.of(
            new Rule("\\s+", " "),
            // Days are added to a date as a plain number.
            new Rule("([+-] ?\\d+) days\\b", "$1"),
            // ORDER BY may name an output column, but not use one within an expression.
            new Rule("(grouping\\(\\w+\\) ?\\+ ?grouping\\(\\w+\\)) as (\\w+)(.*\\bcase when )\\2", "$1 as $2$3$1"),
            // Aliases that are keywords.
            new Rule("\\b(at|returns|year)\\b", "\"$1\""),
            // Columns that the templates misname.
            new Rule("\\bc_last_review_date\\b", "c_last_review_date_sk"),
            new Rule("secyear\\.c_", "secyear.customer_"));

    private Dialect() {}

    static String translate(String sql) {
        String translated = sql;
        for (Rule rule : RULES) {
            translated = translated.replaceAll(rule.pattern(), rule.replacement());
        }
        return translated.strip();
    }
}
