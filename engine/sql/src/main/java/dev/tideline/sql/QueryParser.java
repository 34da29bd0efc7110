package dev.tideline.sql;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.sql.syntax.Respelling;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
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
        SqlNode tree = parse(respelled, respelled.text());
        if (!tree.isA(SqlKind.QUERY)) {
            throw first.syntaxError();
        }
        return new Statement.Query(tree, respelled.parameters(), respelled.lines());
    }

    /** Reads expressions between parentheses, separated by commas. */
    static List<SqlNode> expressions(Tokens tokens) {
        tokens.expect("(");
        Token first = tokens.peek();
        Respelling respelled = new Respelling(tokens);
        tokens.expect(")");
        // As the arguments of a call, where no other clause of a query can get in.
        SqlSelect select = (SqlSelect) parse(respelled, "SELECT list(" + respelled.text() + ")");
        SqlCall list = (SqlCall) select.getSelectList().getFirst();
        if (list.getFunctionQuantifier() != null) {
            throw first.syntaxError();
        }
        return list.getOperandList();
    }

    private static SqlNode parse(Respelling respelled, String text) {
        if (text.length() > ParserLimits.SURELY_BRIEF) {
            text = LongChains.grouped(text);
            ParserLimits.checkChains(text);
        }
        try {
            SqlNode tree =
                    SqlParser.create(ParserLimits.interruptible(text), CONFIG).parseQuery();
            ParserLimits.checkTree(tree, text.length());
            return tree;
        } catch (SqlParseException failure) {
            // The parser disguises whatever its reader throws.
            Cancellation.check();
            if (failure.getCause() instanceof StackOverflowError overflow) {
                throw overflow;
            }
            if (String.valueOf(failure.getMessage()).startsWith("Join expression encountered")) {
                throw SqlException.notSupported("An alias for a join");
            }
            throw respelled
                    .tokenOnLine(failure.getPos() == null ? 1 : failure.getPos().getLineNum())
                    .syntaxError();
        }
    }
}
