package dev.tideline.plan.jsonpath;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.JsonCursor;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.JsonStrings;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.ValueTooLargeException;
import dev.tideline.plan.jsonpath.PathNode.Start;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows a path through one document. In lax mode an array stands for its elements where one is not expected, any other
 * value stands for an array of itself, and what is missing gives nothing.
 *
 * @param current what {@code @} is
 * @param last what {@code last} is
 * @param isBeneathDescent whether {@code @} comes from {@code **}
 */
record PathWalk(
        Utf8Span root, Utf8Span variables, boolean isStrict, Utf8Span current, int last, boolean isBeneathDescent) {
    /** The document does not suit the path. A condition takes that for unknown, and so does a silent call. */
    static final class Misfit extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final SqlState state;

        Misfit(SqlState state, String message) {
            super(message, null, false, false);
            this.state = state;
        }

        SqlException forClient() {
            return new SqlException(state, String.valueOf(getMessage()));
        }
    }

    private static final int MAX_VALUES = 1 << 20;
    private static final int MAX_DIGITS = 20_000;

    void walk(PathNode node, Consumer<Utf8Span> out) {
        Cancellation.check();
        switch (node) {
            case Start start ->
                out.accept(start == Start.ROOT ? root : start == Start.CURRENT ? current : Utf8Span.of("" + last));
            case PathNode.Value value -> out.accept(value.json());
            case PathNode.Variable variable -> out.accept(variable(variable.name()));
            case PathNode.Member(PathNode of, Utf8Span key) -> unwrapped(of, value -> member(value, key, of, out));
            case PathNode.AllMembers(PathNode of) ->
                unwrapped(of, value -> {
                    if (fits(JsonKind.of(value) == JsonKind.OBJECT, of, SqlState.JSON_OBJECT_NOT_FOUND, "an object")) {
                        JsonCursor.values(value).forEach(out);
                    }
                });
            case PathNode.AllElements(PathNode of) ->
                walk(of, value -> elementsOf(value, of).forEach(out));
            case PathNode.Descendants(PathNode of) -> walk(of, value -> descend(value, out));
            case PathNode.Elements chosen -> walk(chosen.of(), value -> choose(value, chosen, out));
            case PathNode.Filtered(PathNode of, PathNode.Test test) ->
                unwrapped(of, value -> {
                    if (Boolean.TRUE.equals(
                            new PathWalk(root, variables, isStrict, value, last, isBeneathDescent || descends(of))
                                    .test(test))) {
                        out.accept(value);
                    }
                });
            case PathNode.Method method -> apply(method, out);
            case PathNode.Signed(boolean isNegated, PathNode operand) ->
                unwrapped(operand, value -> {
                    BigDecimal number = number(value, SqlState.JSON_NUMBER_NOT_FOUND);
                    out.accept(json(isNegated ? number.negate() : number));
                });
            case PathNode.Calculated(char operator, PathNode left, PathNode right) ->
                out.accept(json(calculate(
                        operator, only(left, SqlState.JSON_NOT_SINGLE), only(right, SqlState.JSON_NOT_SINGLE))));
            case PathNode.Test test -> out.accept(Utf8Span.of(String.valueOf(test(test))));
        }
    }

    private @Nullable Boolean test(PathNode.Test node) {
        try {
            return switch (node) {
                case PathNode.Connected(boolean isAnd, PathNode.Test left, PathNode.Test right) -> {
                    Boolean decisive = !isAnd;
                    Boolean first = test(left);
                    Boolean second = decisive.equals(first) ? decisive : test(right);
                    yield decisive.equals(second) ? decisive : first == null ? null : second;
                }
                case PathNode.Negated(PathNode.Test test) -> {
                    Boolean truth = test(test);
                    yield truth == null ? null : (Boolean) !truth;
                }
                case PathNode.IsUnknown(PathNode.Test test) -> test(test) == null;
                case PathNode.Finds(PathNode path) -> finds(path);
                case PathNode.Compared compared -> compareAll(compared);
            };
        } catch (Misfit _) {
            return null;
        }
    }

    /** In lax mode, a misfit after the first value does not count, and a sign passes over what is no number. */
    boolean finds(PathNode path) {
        boolean[] found = {false};
        try {
            if (!isStrict && path instanceof PathNode.Signed signed) {
                unwrapped(signed.operand(), value -> found[0] |= JsonKind.of(value) == JsonKind.NUMBER);
            } else {
                walk(path, _ -> found[0] = true);
            }
        } catch (Misfit misfit) {
            if (isStrict || !found[0]) {
                throw misfit;
            }
        }
        return found[0];
    }

    private @Nullable Boolean compareAll(PathNode.Compared compared) {
        List<Utf8Span> lefts = all(compared.left());
        List<Utf8Span> rights = new ArrayList<>();
        if (compared.operator().equals("starts")) {
            walk(compared.right(), rights::add);
        } else {
            rights.addAll(all(compared.right()));
        }
        boolean anyTrue = false;
        boolean anyUnknown = false;
        for (Utf8Span left : lefts) {
            Cancellation.check();
            for (Utf8Span right : rights) {
                Boolean truth = compare(compared.operator(), left, right);
                anyTrue |= Boolean.TRUE.equals(truth);
                anyUnknown |= truth == null;
            }
        }
        return (anyUnknown && (isStrict || !anyTrue)) ? null : (Boolean) anyTrue;
    }

    private static @Nullable Boolean compare(String operator, Utf8Span left, Utf8Span right) {
        JsonKind kind = JsonKind.of(left);
        if (operator.equals("starts")) {
            return (kind == JsonKind.STRING && JsonKind.of(right) == kind)
                    ? (Boolean) JsonStrings.unquoted(left)
                            .toString()
                            .startsWith(JsonStrings.unquoted(right).toString())
                    : null;
        }
        boolean isNotEqual = operator.equals("!=") || operator.equals("<>");
        if (kind != JsonKind.of(right)) {
            return (kind == JsonKind.NULL || JsonKind.of(right) == JsonKind.NULL) ? (Boolean) isNotEqual : null;
        }
        if (!kind.isScalar()) {
            return null;
        }
        int order = switch (kind) {
            case NUMBER -> new BigDecimal(left.toString()).compareTo(new BigDecimal(right.toString()));
            case STRING -> JsonStrings.unquoted(left).compareTo(JsonStrings.unquoted(right));
            default -> left.compareTo(right);
        };
        return isNotEqual ? order != 0 : operator.contains(order < 0 ? "<" : order > 0 ? ">" : "=");
    }

    private void member(Utf8Span value, Utf8Span key, PathNode of, Consumer<Utf8Span> out) {
        Utf8Span found = JsonKind.of(value) == JsonKind.OBJECT ? JsonCursor.member(value, key, false) : null;
        if (found != null) {
            out.accept(found);
        } else {
            fits(false, of, SqlState.JSON_MEMBER_NOT_FOUND, "an object with the key \"" + key + "\"");
        }
    }

    private void choose(Utf8Span value, PathNode.Elements chosen, Consumer<Utf8Span> out) {
        List<Utf8Span> elements = elementsOf(value, chosen.of());
        PathWalk inside = new PathWalk(root, variables, isStrict, current, elements.size() - 1, isBeneathDescent);
        for (PathNode.Stretch stretch : chosen.stretches()) {
            int from = inside.subscript(stretch.from());
            int to = inside.subscript(stretch.to());
            fits(
                    from >= 0 && from <= to && to < elements.size(),
                    chosen.of(),
                    SqlState.JSON_BAD_SUBSCRIPT,
                    "a longer array");
            for (int at = Math.max(0, from); at <= Math.min(to, elements.size() - 1); at++) {
                out.accept(elements.get(at));
            }
        }
    }

    private int subscript(PathNode node) {
        BigDecimal whole = only(node, SqlState.JSON_BAD_SUBSCRIPT).setScale(0, RoundingMode.DOWN);
        if (whole.toBigInteger().bitLength() >= Integer.SIZE) {
            throw new Misfit(SqlState.JSON_BAD_SUBSCRIPT, "jsonpath array subscript is out of integer range");
        }
        return whole.intValue();
    }

    private void apply(PathNode.Method method, Consumer<Utf8Span> out) {
        switch (method.name()) {
            case "type" -> walk(method.of(), value -> out.accept(Utf8Span.of("\"" + JsonKind.of(value) + "\"")));
            case "size" ->
                walk(method.of(), value -> {
                    if (!isStrict
                            || fits(
                                    JsonKind.of(value) == JsonKind.ARRAY,
                                    method.of(),
                                    SqlState.JSON_ARRAY_NOT_FOUND,
                                    "an array")) {
                        out.accept(
                                Utf8Span.of("" + elementsOf(value, method.of()).size()));
                    }
                });
            default ->
                unwrapped(method.of(), value -> {
                    BigDecimal number = number(value, SqlState.JSON_NOT_NUMERIC);
                    RoundingMode way = method.name().equals("floor") ? RoundingMode.FLOOR : RoundingMode.CEILING;
                    out.accept(json(method.name().equals("abs") ? number.abs() : number.setScale(0, way)));
                });
        }
    }

    private static BigDecimal calculate(char operator, BigDecimal left, BigDecimal right) {
        if (operator == '%' && right.signum() == 0) {
            throw new Misfit(SqlState.DIVISION_BY_ZERO, "division by zero");
        }
        return switch (operator) {
            case '+' -> left.add(right);
            case '-' -> left.subtract(right);
            case '*' -> left.multiply(right);
            default -> left.remainder(right).setScale(Math.max(left.scale(), right.scale()), RoundingMode.UNNECESSARY);
        };
    }

    private BigDecimal only(PathNode node, SqlState otherwise) {
        List<Utf8Span> values = all(node);
        if (values.size() != 1) {
            throw new Misfit(
                    otherwise, "the jsonpath needs a single number here, and finds " + values.size() + " values");
        }
        return number(values.getFirst(), otherwise);
    }

    private static BigDecimal number(Utf8Span value, SqlState otherwise) {
        if (JsonKind.of(value) != JsonKind.NUMBER) {
            throw new Misfit(
                    otherwise, "the jsonpath needs a number here, and finds a value of type " + JsonKind.of(value));
        }
        if (value.length() > MAX_DIGITS) {
            throw new ValueTooLargeException("A jsonpath reckons with at most %,d digits.".formatted(MAX_DIGITS));
        }
        return new BigDecimal(value.toString());
    }

    private static Utf8Span json(BigDecimal number) {
        return Utf8Span.of(number.toPlainString());
    }

    private Utf8Span variable(String name) {
        Utf8Span value = JsonCursor.member(variables, Utf8Span.of(name), false);
        if (value == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "could not find jsonpath variable \"" + name + "\"");
        }
        return value;
    }

    private List<Utf8Span> all(PathNode node) {
        List<Utf8Span> values = new ArrayList<>();
        unwrapped(node, value -> {
            if (values.size() == MAX_VALUES) {
                throw new ValueTooLargeException("An operand in a jsonpath may have %,d values.".formatted(MAX_VALUES));
            }
            values.add(value);
        });
        return values;
    }

    private void unwrapped(PathNode node, Consumer<Utf8Span> out) {
        walk(node, value -> {
            if (!isStrict && JsonKind.of(value) == JsonKind.ARRAY) {
                JsonCursor.values(value).forEach(out);
            } else {
                out.accept(value);
            }
        });
    }

    private List<Utf8Span> elementsOf(Utf8Span value, PathNode of) {
        Cancellation.check();
        if (JsonKind.of(value) == JsonKind.ARRAY) {
            return JsonCursor.values(value).toList();
        }
        fits(false, of, SqlState.JSON_ARRAY_NOT_FOUND, "an array");
        return isStrict ? List.of() : List.of(value);
    }

    private static void descend(Utf8Span value, Consumer<Utf8Span> out) {
        Cancellation.check();
        out.accept(value);
        if (!JsonKind.of(value).isScalar()) {
            JsonCursor.values(value).forEach(inner -> descend(inner, out));
        }
    }

    /** Fails in strict mode, unless the value comes from {@code **}, which gives values of every shape. */
    private boolean fits(boolean isSo, PathNode of, SqlState state, String wanted) {
        if (!isSo && isStrict && !isBeneathDescent && !descends(of)) {
            throw new Misfit(state, "in strict mode, the jsonpath needs " + wanted);
        }
        return isSo;
    }

    static boolean descends(PathNode node) {
        return switch (node) {
            case PathNode.Descendants _ -> true;
            case PathNode.Member step -> descends(step.of());
            case PathNode.AllMembers step -> descends(step.of());
            case PathNode.AllElements step -> descends(step.of());
            case PathNode.Elements step -> descends(step.of());
            case PathNode.Filtered step -> descends(step.of());
            case PathNode.Method step -> descends(step.of());
            default -> false;
        };
    }
}
