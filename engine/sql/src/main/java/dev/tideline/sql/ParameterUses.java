package dev.tideline.sql;

import dev.tideline.columns.Cancellation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlCase;

/** The order in which PostgreSQL meets a statement's parameters, which is neither that of the text nor that of binding. */
final class ParameterUses {
    private final Map<Integer, Integer> ranks = new HashMap<>();
    private final Set<Integer> comparedTwice = new HashSet<>();
    private final List<SqlNode> windows = new ArrayList<>();

    ParameterUses(SqlNode query) {
        visit(query);
    }

    /** @param occurrence counts the {@code $n} in the text, from zero */
    int rank(int occurrence) {
        return ranks.getOrDefault(occurrence, Integer.MAX_VALUE);
    }

    /** Whether it is the operand of BETWEEN, and so has several uses though it is written once. */
    boolean isComparedTwice(int occurrence) {
        return comparedTwice.contains(occurrence);
    }

    private void visit(SqlNode node) {
        Cancellation.check();
        switch (node) {
            case null -> {}
            case SqlDynamicParam parameter -> ranks.putIfAbsent(parameter.getIndex(), ranks.size());
            case SqlSelect select -> visit(select, SqlNodeList.EMPTY);
            case SqlOrderBy ordered
            when ordered.query instanceof SqlSelect select -> {
                visit(select, ordered.orderList);
                visit(ordered.offset);
                visit(ordered.fetch);
            }
            case SqlCase choice -> {
                for (int index = 0; index < choice.getWhenOperands().size(); index++) {
                    visit(choice.getWhenOperands().get(index));
                    visit(choice.getThenOperands().get(index));
                }
                visit(choice.getElseOperand());
            }
            case SqlCall over
            when over.getKind() == SqlKind.OVER -> {
                visit(over.operand(0));
                windows.add(over.operand(1));
            }
            case SqlCall call -> {
                if (call.getKind() == SqlKind.BETWEEN && call.operand(0) instanceof SqlDynamicParam operand) {
                    comparedTwice.add(operand.getIndex());
                }
                call.getOperandList().forEach(this::visit);
            }
            case SqlNodeList list -> list.forEach(this::visit);
            default -> {}
        }
    }

    private void visit(SqlSelect select, SqlNodeList order) {
        int outerWindows = windows.size();
        Arrays.asList(
                        select.getFrom(),
                        select.getSelectList(),
                        select.getWhere(),
                        select.getHaving(),
                        order,
                        select.getGroup(),
                        select.getWindowList())
                .forEach(this::visit);
        while (windows.size() > outerWindows) {
            visit(windows.remove(outerWindows));
        }
    }
}
