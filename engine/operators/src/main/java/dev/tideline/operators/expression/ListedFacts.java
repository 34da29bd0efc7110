package dev.tideline.operators.expression;

import dev.tideline.columns.ObjectIds;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.function.CatalogFunctions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The functions that ask the catalog about each row. The binder has listed the answers in the call, so any node gives the same. */
final class ListedFacts {
    private ListedFacts() {}

    static Evaluator lookingUp(Call call, Evaluator key) {
        Map<String, String> facts = listedIn(call);
        return RowByRow.of(call, List.of(key), in -> facts.get(in.text(0)), false);
    }

    static Evaluator naming(Call call, Evaluator oids) {
        Map<String, String> names = listedIn(call);
        return RowByRow.of(
                call,
                List.of(oids),
                in -> CatalogFunctions.byElement(in, oid -> ObjectIds.pack((long) oid, names.get(oid.toString()))),
                false);
    }

    private static Map<String, String> listedIn(Call call) {
        Vector pairs = PackedArray.elements(
                Utf8Span.of((String) ((Literal) call.arguments().getLast()).value()), Type.TEXT);
        Map<String, String> facts = new HashMap<>();
        for (int at = 0; at < pairs.size(); at += 2) {
            facts.put((String) pairs.get(at), (String) pairs.get(at + 1));
        }
        return facts;
    }
}
