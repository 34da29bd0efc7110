package dev.tideline.sql;

import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.syntax.Tokens;
import java.util.Optional;
import java.util.function.Function;

/**
 * pg_dump writes only PostgreSQL's statements. So a clause that PostgreSQL lacks travels as a quoted text: in a CHECK that always
 * holds, in a foreign table's options, or as an aggregate's INITCOND.
 */
public final class DumpedClauses {
    /** The names of the constraints. */
    public static final String PARTITIONS = "tideline_partitions";

    /** In its place, for a table that has {@link DumpedDigits} and no partition key. */
    public static final String DIGITS = "tideline_digits";

    public static final String RETENTION = "tideline_retention";

    public static final String SORT_KEY = "tideline_sort_key";

    /** Only the dumps of 0.2.0 have it. */
    public static final String IDENTITY = "tideline_identity";

    /** The SFUNC of every aggregate. */
    public static final String AGGREGATE = "tideline_aggregate";

    /** pg_dump cannot take away what a new cluster's schema public gives. So a grant to this, and a role's name, revokes from that role. */
    public static final String REVOKE_FROM = "tideline_revoke_from_";

    private DumpedClauses() {}

    public static String asCheck(String clause) {
        return "CHECK (" + QuotingFunctions.literal(clause) + " IS NOT NULL)";
    }

    /** Reads the constraint of that name, if it comes next. */
    static <T> Optional<T> inCheck(Tokens tokens, String name, Function<Tokens, T> grammar) {
        if (!tokens.acceptNames("constraint", name, "check", "(")) {
            return Optional.empty();
        }
        // A dump of PostgreSQL's own copy has further parentheses, and a cast.
        boolean isEnclosed = tokens.accept("(");
        T clause = quoted(tokens, grammar);
        tokens.acceptNames("::", "text");
        tokens.expect("is", "not", "null", ")");
        if (isEnclosed) {
            tokens.expect(")");
        }
        return Optional.of(clause);
    }

    static <T> T quoted(Tokens tokens, Function<Tokens, T> grammar) {
        Tokens inside = new Tokens(tokens.string());
        T clause = grammar.apply(inside);
        if (!inside.atEnd()) {
            throw inside.peek().syntaxError();
        }
        return clause;
    }
}
