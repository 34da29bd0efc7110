package dev.tideline.sql.upgrade;

import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import java.util.List;
import java.util.function.Predicate;

/** Earlier dialects ignored {@code pg_catalog} before a function's name. Today it rules out a user's aggregate. */
final class OldAggregateCalls {
    private OldAggregateCalls() {}

    /** The names are quoted, since a bare one may be a keyword. */
    static String withoutCatalog(String query, Predicate<String> isUserAggregate) {
        List<Token> tokens = Lexer.tokens(query);
        StringBuilder text = new StringBuilder(query);
        for (int index = tokens.size() - 2; index >= 2; index--) {
            Token schema = tokens.get(index - 2);
            Token name = tokens.get(index);
            if (schema.isName()
                    && schema.text().equals("pg_catalog")
                    && tokens.get(index - 1).is(".")
                    && tokens.get(index + 1).is("(")
                    && isUserAggregate.test(name.text())) {
                boolean hasDatabase = index >= 4 && tokens.get(index - 3).is(".");
                Token first = hasDatabase ? tokens.get(index - 4) : schema;
                text.replace(first.offset(), name.end(), QuotingFunctions.delimited(name.text()));
            }
        }
        return text.toString();
    }
}
