package dev.tideline.sql.bind;

import dev.tideline.sql.syntax.Respelling;
import java.util.Optional;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.fun.SqlCase;

/** Names an output that has no alias, as PostgreSQL does. */
final class OutputNames {
    private OutputNames() {}

    static String of(SqlNode node) {
        return own(node).orElseGet(() -> {
            if (isCast(node)) {
                return Syntax.string(((SqlCall) node).operand(1)).replaceFirst("\\(.*", "");
            }
            return node instanceof SqlCase ? "case" : "?column?";
        });
    }

    /** A name that shows through casts. */
    private static Optional<String> own(SqlNode node) {
        if (node instanceof SqlIdentifier identifier) {
            return Optional.of(identifier.names.getLast()).filter(name -> !name.isEmpty());
        }
        if (!(node instanceof SqlCall call)) {
            return Optional.empty();
        }
        if (Syntax.isAtTimeZone(call)) {
            return Optional.of("timezone");
        }
        if (isCast(call)) {
            return own(call.operand(0));
        }
        return switch (call.getKind()) {
            case AS -> own(call.operand(1));
            case FILTER, OVER, WITHIN_GROUP, ORDER_BY, UNION, INTERSECT, EXCEPT -> own(call.operand(0));
            case WITH -> own(((SqlWith) call).body);
            case SELECT -> Optional.of(of(((SqlSelect) call).getSelectList().getLast()));
            case CASE -> own(((SqlCase) call).getElseOperand());
            case EXISTS -> Optional.of("exists");
            default ->
                Optional.of(Syntax.functionName(call))
                        .filter(name -> !name.isEmpty())
                        .map(name -> name.equals("trim") ? trimName(call) : name);
        };
    }

    private static String trimName(SqlCall call) {
        String side = call.operandCount() > 0 && call.operand(0) instanceof SqlCharStringLiteral first
                ? Syntax.string(first)
                : "";
        return side.equals(Respelling.keyword("leading"))
                ? "ltrim"
                : side.equals(Respelling.keyword("trailing")) ? "rtrim" : "btrim";
    }

    static boolean isCast(SqlNode node) {
        return (node.getKind() == SqlKind.ITEM || Syntax.functionName(node).equals("cast"))
                && !Syntax.isPower(node)
                && !Syntax.isAtTimeZone(node)
                && ((SqlCall) node).operandCount() == 2
                && ((SqlCall) node).operand(1) instanceof SqlCharStringLiteral;
    }
}
