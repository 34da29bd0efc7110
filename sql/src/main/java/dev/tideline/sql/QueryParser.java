package dev.tideline.sql;

import dev.tideline.sql.syntax.Respelling;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.validate.SqlConformanceEnum;

/** Parses a query with Calcite. */
final class QueryParser {
    private static final SqlParser.Config CONFIG = SqlParser.config().withConformance(SqlConformanceEnum.LENIENT);

    private QueryParser() {}

    /** Reads up to the end, or to a closing parenthesis that the query did not open. */
    static Statement.Query parse(Tokens tokens) {
        Token first = tokens.peek();
        Respelling respelled = new Respelling(tokens);
        try {
            SqlNode tree = SqlParser.create(respelled.text(), CONFIG).parseQuery();
            if (!tree.isA(SqlKind.QUERY)) {
                throw first.syntaxError();
            }
            return new Statement.Query(tree, respelled.parameters());
        } catch (SqlParseException failure) {
            if (failure.getCause() instanceof StackOverflowError overflow) {
                throw overflow;
            }
            throw respelled
                    .tokenOnLine(failure.getPos() == null ? 1 : failure.getPos().getLineNum())
                    .syntaxError();
        }
    }
}
