package dev.tideline.acceptance.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Every two operators side by side, without parentheses, so that only precedence decides the answer. */
final class OperatorChains {
    /** Each ? is an operand. */
    private static final List<String> OF_ANY_TYPE = List.of("""
            = ?,<> ?,< ?,IS DISTINCT FROM ?,IS NOT DISTINCT FROM ?,IS NULL,NOTNULL,BETWEEN ? AND ?,\
            NOT BETWEEN SYMMETRIC ? AND ?,IN (?),NOT IN (SELECT ?),= ANY (SELECT ?),> ALL (SELECT ?),\
            || 'x',::text""".split(","));

    private OperatorChains() {}

    static Stream<String> queries() {
        return Stream.of(
                        chains("p", "NOT", "AND ?,OR ?,IS TRUE,IS NOT FALSE,IS UNKNOWN,= NOT ?,::int,+ 1"),
                        chains("i", "-", "+ ?,- - ?,* ?,& ?,| ?,# ?,/ 2,% 3,= true,IS TRUE"),
                        chains(
                                "t",
                                "NOT",
                                "|| ?,LIKE ?,SIMILAR TO '(a|t)%',NOT ILIKE ? ESCAPE '!',~ ?,!~* ?,= true,IS TRUE"))
                .flatMap(List::stream);
    }

    private static List<String> chains(String column, String prefix, String ownOperators) {
        List<String> operators = new ArrayList<>(OF_ANY_TYPE);
        operators.addAll(List.of(ownOperators.split(",")));
        List<String> chains = new ArrayList<>();
        for (String first : operators) {
            chains.add(query(prefix + " ? " + first, column));
            operators.forEach(second -> chains.add(query("? " + first + " " + second, column)));
        }
        return chains;
    }

    private static String query(String chain, String column) {
        for (int operand = 0; chain.contains("?"); operand++) {
            chain = chain.replaceFirst("\\?", "t" + operand % 3 + "." + column);
        }
        return "SELECT t0.id, t1.id, t2.id, " + chain + " AS value FROM c t0, c t1, c t2";
    }
}
