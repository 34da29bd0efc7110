package dev.tideline.algebra.defined;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.List;

/**
 * What CREATE AGGREGATE says. As with SUM, a group with no rows gives NULL.
 *
 * @param lift a formula for each field of the state, over the parameters
 * @param merge a formula for each field, over the fields of one state and then those of another
 * @param finalizer a formula over the fields
 */
public record Definition(
        String name,
        List<Column> parameters,
        List<Column> state,
        List<Formula> lift,
        List<Formula> merge,
        Formula finalizer,
        Type resultType) {
    /** Formulas know two kinds of value, so any number may be passed for any other. */
    public boolean accepts(List<Type> argumentTypes) {
        boolean accepts = argumentTypes.size() == parameters.size();
        for (int i = 0; accepts && i < parameters.size(); i++) {
            Type given = argumentTypes.get(i);
            accepts = parameters.get(i).type().isNumber() ? given.isNumber() : given.equals(Type.BOOLEAN);
        }
        return accepts;
    }
}
