package dev.tideline.sql;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Calcite's parser can be interrupted only when it reads more text. These keep the work between two reads short. */
final class ParserLimits {
    /** In characters. */
    static final int SURELY_BRIEF = 2000;

    /** About a second's work. */
    private static final double MOST_EFFORT = 3e9;

    static final Pattern PIECE = Pattern.compile("(?:'[^']*+')++|(?:\"[^\"]*+\")++|[\\w.]++|[^\\s\\]]");

    private static final int PLAIN_EFFORT = 6;
    private static final Set<String> COSTLY = Set.of("between", "like", "ilike", "similar", "[");
    private static final Set<String> ENDS_CHAIN = Set.of(",", "when", "select", "join");

    /** Queries side by side are a chain too. Each is one level deeper than the next, and no stack holds this many. */
    private static final int MOST_SET_OPERATORS = 15_000;

    private static final Set<String> SET_OPERATORS = Set.of("union", "intersect", "except");

    private static final int MOST_NODES_PER_CHARACTER = 2;
    private static final int MOST_FURTHER_NODES = 200_000;

    /** Operators and operands side by side, with no parentheses to group them. */
    private static final class Chain {
        long tokens;
        long costlyOperators;
        int setOperators;
    }

    private ParserLimits() {}

    /**
     * Finding the precedence in a chain takes the square of its length, and that again for each BETWEEN, LIKE or cast.
     *
     * @param respelled the text that the parser will get
     */
    static void checkChains(String respelled) {
        Deque<Chain> enclosing = new ArrayDeque<>();
        Chain chain = new Chain();
        for (Matcher piece = PIECE.matcher(respelled); piece.find(); ) {
            String word = piece.group();
            if (word.equals("(")) {
                enclosing.push(chain);
                chain = new Chain();
            } else if (ENDS_CHAIN.contains(word)) {
                chain.tokens = 0;
                chain.costlyOperators = 0;
            } else if (SET_OPERATORS.contains(word) && ++chain.setOperators > MOST_SET_OPERATORS) {
                throw new SqlException(SqlState.RESOURCE_LIMIT, "The statement is nested too deeply");
            } else {
                chain = word.equals(")") && !enclosing.isEmpty() ? enclosing.pop() : chain;
                chain.tokens++;
                chain.costlyOperators += COSTLY.contains(word) ? 1 : 0;
            }
            if ((double) chain.tokens * chain.tokens * (PLAIN_EFFORT + chain.costlyOperators) > MOST_EFFORT) {
                throw new SqlException(
                        SqlState.RESOURCE_LIMIT,
                        "A chain of operators is too long. Put parentheses around its parts, or use IN.");
            }
        }
    }

    static Reader interruptible(String text) {
        return new StringReader(text) {
            @Override
            public int read(char[] into, int offset, int length) throws IOException {
                Cancellation.check();
                return super.read(into, offset, length);
            }
        };
    }

    /** The parser repeats the operand of a simple CASE for each WHEN, so nested ones give a tree of exponential size. */
    static void checkTree(SqlNode root, int characters) {
        long room = (long) MOST_NODES_PER_CHARACTER * characters + MOST_FURTHER_NODES;
        Deque<SqlNode> unseen = new ArrayDeque<>(List.of(root));
        while (unseen.poll() instanceof SqlNode node) {
            if (--room < 0) {
                throw new SqlException(SqlState.RESOURCE_LIMIT, "The statement is too complex");
            }
            List<SqlNode> children = switch (node) {
                case SqlCall call -> call.getOperandList();
                case SqlNodeList list -> list.getList();
                default -> List.of();
            };
            children.stream().filter(Objects::nonNull).forEach(unseen::push);
        }
    }
}
