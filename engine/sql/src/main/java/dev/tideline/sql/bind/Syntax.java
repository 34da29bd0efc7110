package dev.tideline.sql.bind;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.Respelling;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;

/** Reading Calcite's syntax trees. */
final class Syntax {
    private Syntax() {}

    static boolean isQuery(SqlNode node) {
        return node.isA(SqlKind.QUERY);
    }

    static boolean hasSubquery(SqlNode node) {
        return !find(node, Syntax::isQuery).isEmpty();
    }

    /** The name of the function that a node calls, or "" if it is no such call. */
    static String functionName(SqlNode node) {
        if (node instanceof SqlCall call
                && call.getOperator() instanceof SqlFunction function
                && function.getSqlIdentifier() != null) {
            List<String> path = function.getSqlIdentifier().names;
            return path.size() == 2 && path.getFirst().equals("pg_catalog") ? path.getLast() : String.join(".", path);
        }
        return "";
    }

    static boolean isPower(SqlNode node) {
        return isMarked(node, Respelling.POWER);
    }

    static boolean isAtTimeZone(SqlNode node) {
        return isMarked(node, Respelling.AT_TIME_ZONE);
    }

    private static boolean isMarked(SqlNode node, String operator) {
        return node.getKind() == SqlKind.ITEM
                && children(node).getFirst() instanceof SqlCall base
                && base.getKind() == SqlKind.ITEM
                && base.operand(1) instanceof SqlCharStringLiteral mark
                && string(mark).equals(operator);
    }

    static List<SqlNode> children(SqlNode node) {
        Cancellation.check();
        return switch (node) {
            case SqlCall call ->
                call.getOperandList().stream().filter(Objects::nonNull).toList();
            case SqlNodeList list -> list.getList();
            default -> List.of();
        };
    }

    /** The outermost nodes that pass a test, without looking inside subqueries. */
    static List<SqlNode> find(SqlNode node, Predicate<SqlNode> test) {
        if (test.test(node)) {
            return List.of(node);
        }
        List<SqlNode> found = new ArrayList<>();
        if (!isQuery(node)) {
            children(node).forEach(child -> found.addAll(find(child, test)));
        }
        return found;
    }

    /** How often a bare name occurs anywhere in a tree, whatever it means there. */
    static int mentions(SqlNode node, String name) {
        if (node instanceof SqlIdentifier identifier) {
            return identifier.isSimple() && identifier.getSimple().equals(name) ? 1 : 0;
        }
        return children(node).stream().mapToInt(child -> mentions(child, name)).sum();
    }

    /** The operands of a chain of one operator, such as AND, in order. */
    static List<SqlNode> flatten(SqlNode node, SqlKind operator) {
        List<SqlNode> operands = new ArrayList<>();
        Deque<SqlNode> pending = new ArrayDeque<>(List.of(node));
        while (!pending.isEmpty()) {
            SqlNode next = pending.pop();
            if (next.getKind() == operator) {
                children(next).reversed().forEach(pending::push);
            } else {
                operands.add(next);
            }
        }
        return operands;
    }

    /** The members of a parenthesised row, or else the node itself. */
    static List<SqlNode> members(SqlNode node) {
        return node.getKind() == SqlKind.ROW ? children(node) : List.of(node);
    }

    static List<String> simpleNames(List<SqlNode> identifiers) {
        return identifiers == null
                ? List.of()
                : identifiers.stream()
                        .map(identifier -> ((SqlIdentifier) identifier).getSimple())
                        .toList();
    }

    static String string(SqlNode literal) {
        return ((SqlLiteral) literal).getValueAs(String.class);
    }

    /** Which of the outputs a number in GROUP BY or ORDER BY means, if the node is a number. */
    static OptionalInt outputPosition(SqlNode node, int outputs) {
        if (!(node instanceof SqlLiteral literal)) {
            return OptionalInt.empty();
        }
        if (!(literal instanceof SqlNumericLiteral number) || !number.isInteger()) {
            throw syntaxError("a constant in GROUP BY or ORDER BY must be the position of an output");
        }
        BigDecimal position = number.getValueAs(BigDecimal.class);
        if (position.signum() <= 0 || position.compareTo(BigDecimal.valueOf(outputs)) > 0) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE, "position " + position + " is not in the select list");
        }
        return OptionalInt.of(position.intValue() - 1);
    }

    static SqlException syntaxError(String message) {
        return new SqlException(SqlState.SYNTAX_ERROR, message);
    }

    static SqlException unsupported(SqlNode node) {
        return SqlException.notSupported(
                node instanceof SqlCall call
                        ? call.getOperator().getName() + " here"
                        : node.getKind().name());
    }
}
