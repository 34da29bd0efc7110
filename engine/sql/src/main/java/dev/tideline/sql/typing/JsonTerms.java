package dev.tideline.sql.typing;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.List;

/** JSON of a whole row, which has names and so is no one value. */
public final class JsonTerms {
    private JsonTerms() {}

    public static Expression ofRow(List<String> names, List<TypedExpression> fields, Type type) {
        List<Expression> arguments = new ArrayList<>();
        for (int index = 0; index < fields.size(); index++) {
            arguments.addAll(
                    List.of(Literals.text(names.get(index)), fields.get(index).value()));
        }
        arguments.add(Moments.zoneFor(arguments));
        return new Call(Function.JSON_OF_ROW, arguments, type);
    }
}
