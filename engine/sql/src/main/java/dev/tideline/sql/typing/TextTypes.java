package dev.tideline.sql.typing;

import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.Type;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * PostgreSQL's three rules for where CHAR, VARCHAR and TEXT meet, which decide whether last spaces count. Each holds for arrays of them
 * too. See journal/decisions/sql/three-rules-for-last-spaces.md.
 */
final class TextTypes {
    private TextTypes() {}

    static boolean has(Type type) {
        return type.kind() == Type.Kind.TEXT || type.kind() == Type.Kind.BPCHAR;
    }

    /** A constant or a parameter takes no length from its neighbour, which would pad it. */
    static Type withoutLength(Type type) {
        return type.element().kind() == Type.Kind.BPCHAR ? shapedAs(type, PaddedTextType.MIXED) : type;
    }

    /** In a CASE, a UNION or an array, values of different types take that of the first. */
    static Type mixed(Type first) {
        return withoutLength(first);
    }

    /**
     * Values are compared as CHARs if one is a CHAR and none is a TEXT, and otherwise as TEXTs. Any length will do, since no value is cut
     * to it. Empty unless all that have a type are texts, or all arrays of them.
     */
    static Optional<Type> compared(List<TypedExpression> terms) {
        List<Type> types = terms.stream()
                .filter(TypedExpression.Typed.class::isInstance)
                .map(term -> term.value().type())
                .toList();
        if (types.isEmpty()
                || !types.stream()
                        .allMatch(type -> has(type.element())
                                && type.isArray() == types.getFirst().isArray())) {
            return Optional.empty();
        }
        boolean hasText =
                types.stream().map(Type::element).anyMatch(type -> type.equals(Type.TEXT) && !type.isVarchar());
        return types.stream()
                .filter(type -> !hasText && type.element().kind() == Type.Kind.BPCHAR)
                .max(Comparator.comparingInt(type -> type.element().precision()))
                .or(() -> Optional.of(shapedAs(types.getFirst(), Type.TEXT)));
    }

    private static Type shapedAs(Type model, Type element) {
        return model.isArray() ? Type.arrayOf(element) : element;
    }
}
