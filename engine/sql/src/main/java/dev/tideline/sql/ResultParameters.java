package dev.tideline.sql;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;

/** The parameters that a result may be computed from, as opposed to those that only choose or order its rows. */
final class ResultParameters {
    private ResultParameters() {}

    static boolean occurIn(SqlNode query) {
        List<SqlNode> pending = new ArrayList<>(List.of(query));
        while (!pending.isEmpty()) {
            switch (pending.removeLast()) {
                case SqlDynamicParam _ -> {
                    return true;
                }
                case SqlSelect select -> pending.addAll(Arrays.asList(select.getSelectList(), select.getFrom()));
                case SqlJoin join -> pending.addAll(List.of(join.getLeft(), join.getRight()));
                case SqlOrderBy ordered -> pending.add(ordered.query);
                case SqlCall call -> pending.addAll(call.getOperandList());
                case SqlNodeList list -> pending.addAll(list);
                case null, default -> {}
            }
        }
        return false;
    }
}
