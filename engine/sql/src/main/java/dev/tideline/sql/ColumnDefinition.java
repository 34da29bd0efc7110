package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.sql.parse.ExpressionGrammar;
import dev.tideline.sql.parse.TypeGrammar;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A column, as CREATE TABLE and ADD COLUMN write it. */
record ColumnDefinition(Column column, Optional<String> defaultText, List<TableConstraint> constraints) {
    private static final Map<String, String> SERIALS = Map.of(
            "smallserial",
            "int2",
            "serial2",
            "int2",
            "serial",
            "int4",
            "serial4",
            "int4",
            "bigserial",
            "int8",
            "serial8",
            "int8");

    static ColumnDefinition read(Tokens tokens) {
        String name = tokens.name();
        if (tokens.sees(",") || tokens.sees(")")) {
            throw SqlException.notSupported("A column's name without its type");
        }
        Optional<Type> struct = StructGrammar.sees(tokens) ? Optional.of(StructGrammar.read(tokens)) : Optional.empty();
        TypeName written = struct.map(TypeName::of)
                .orElseGet(() -> TypeGrammar.type(tokens).plain());
        String counted = written.isArray() || !written.modifiers().isEmpty() ? null : SERIALS.get(written.name());
        TypeName type = counted == null ? written : new TypeName(counted, List.of());
        Set<Boolean> takesNull = new HashSet<>();
        List<String> defaults = new ArrayList<>();
        List<TableConstraint> constraints = new ArrayList<>();
        if (counted != null) {
            constraints.add(new TableConstraint.Identity(name, IdentityClause.SERIAL));
            takesNull.add(false);
        }
        while (!tokens.sees(",") && !tokens.sees(")") && !tokens.atEnd()) {
            Optional<String> label = ConstraintGrammar.name(tokens);
            tokens.refuse("%s on a column", "collate");
            if (tokens.accept("default")) {
                defaults.add(defaultText(tokens));
            } else if (tokens.accept("generated")) {
                constraints.add(new TableConstraint.Identity(name, IdentityClause.read(tokens)));
                takesNull.add(false);
            } else if (tokens.accept("null")) {
                takesNull.add(true);
            } else if (tokens.accept("not", "null")) {
                takesNull.add(false);
            } else {
                constraints.add(ConstraintGrammar.ofColumn(tokens, label, name)
                        .orElseThrow(() -> tokens.peek().syntaxError()));
            }
        }
        if (takesNull.size() > 1
                || defaults.size()
                                + constraints.stream()
                                        .filter(TableConstraint.Identity.class::isInstance)
                                        .count()
                        > 1) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "conflicting defaults or NULL declarations for column \"" + name + "\"");
        }
        boolean nullable = !takesNull.contains(false);
        return new ColumnDefinition(
                struct.map(declared -> new Column(name, declared, nullable))
                        .orElseGet(() -> columnOf(name, type, nullable)),
                defaults.stream().findFirst(),
                constraints);
    }

    static Column columnOf(String name, TypeName type, boolean nullable) {
        if (Set.of("timestamp", "timestamptz", "time").contains(type.name())
                && !type.isArray()
                && type.modifiers().size() == 1
                && type.modifiers().getFirst() >= 0) {
            return new Column(name, new TypeName(type.name(), List.of()).type(), nullable)
                    .withFractionDigits(type.modifiers().getFirst());
        }
        if (!type.isBuiltIn()) {
            return new Column(
                    name, type.enumType(_ -> Optional.of(new EnumLabels(0, type.name(), List.of()))), nullable);
        }
        Column column = new Column(name, type.type(), nullable, type.longest());
        column.requireStorable();
        return column.type().isPlace() ? column.with(type.placeLimit()) : column;
    }

    static String defaultText(Tokens tokens) {
        String rest = tokens.rest();
        int start = tokens.peek().offset();
        ExpressionGrammar.expression(tokens);
        if (!tokens.parameters().isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "a default cannot have parameters");
        }
        return rest.substring(0, tokens.peek(-1).end() - start);
    }
}
