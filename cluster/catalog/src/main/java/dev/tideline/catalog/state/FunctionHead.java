package dev.tideline.catalog.state;

import dev.tideline.columns.Type;
import java.util.List;
import java.util.Optional;

/**
 * What makes a {@link StoredView} a function: a view with parameters, whose columns are its result. Its key is its name with
 * its parameters' types, such as {@code sales.net(numeric, date)}, so it is owned, moved, depended on and dropped as views are.
 *
 * @param volatility as it was declared, for dumps. What its body does decides.
 * @param isFormula whether its body is one expression with no subquery
 */
public record FunctionHead(
        List<Parameter> parameters, Result result, boolean isStrict, String volatility, boolean isFormula) {
    /**
     * One parameter.
     *
     * @param name empty if it has none
     * @param otherwise the text of its default
     */
    public record Parameter(String name, Type type, Optional<String> otherwise) {}

    public enum Result {
        VALUE,
        SET_OF_VALUES,
        TABLE
    }

    /** The name in a function's key, with any schema. */
    public static String nameIn(String key) {
        return key.substring(0, key.indexOf('(', key.lastIndexOf('.') + 1));
    }

    /** What the key of each function of this name starts with. A {@link ViewSource} of one is written so too. */
    public static String prefixOf(String name) {
        return name + "(";
    }

    /** Whether calls that were checked against the other one still hold. */
    boolean mayReplace(FunctionHead old) {
        for (int at = 0; at < parameters.size(); at++) {
            Parameter before = old.parameters.get(at);
            Parameter now = parameters.get(at);
            if ((!before.name().isEmpty() && !before.name().equals(now.name()))
                    || (before.otherwise().isPresent() && now.otherwise().isEmpty())) {
                return false;
            }
        }
        return result == old.result;
    }
}
