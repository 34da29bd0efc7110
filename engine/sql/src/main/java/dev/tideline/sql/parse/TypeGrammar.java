package dev.tideline.sql.parse;

import dev.tideline.columns.PlaceLimit;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.TypeNode;
import java.util.List;
import java.util.Set;

/** The names of types, some of which are several words. */
public final class TypeGrammar {
    private static final int REAL_BITS = 24;
    private static final Set<String> INTERVAL_UNITS = Set.of("year", "month", "day", "hour", "minute", "second");
    private static final Set<String> MAY_VARY = Set.of("char", "character", "nchar", "bit");

    private TypeGrammar() {}

    public static TypeNode type(Tokens tokens) {
        Token first = tokens.peek();
        TypeNode element = withIntervalFields(new TypeNode(name(tokens), "", 0, Spans.from(first, tokens)), tokens);
        return new TypeNode(element.name(), element.intervalFields(), dimensions(tokens), Spans.from(first, tokens));
    }

    private static TypeName name(Tokens tokens) {
        String written = firstWord(tokens);
        if (written.equals("double")) {
            tokens.accept("precision");
        }
        boolean varying = MAY_VARY.contains(written) && tokens.accept("varying");
        if (written.matches("(public\\.)?(geometry|geography)") && tokens.accept("(")) {
            return new TypeName(written.replace("public.", ""), shapeAndSrid(tokens));
        }
        List<Integer> modifiers = tokens.list(
                () -> !written.equals("float") && tokens.accept("-") ? -tokens.integer() : tokens.integer());
        boolean zoned = !tokens.accept("without", "time", "zone") && tokens.accept("with", "time", "zone");
        String name = switch (written) {
            case "boolean" -> "bool";
            case "smallint" -> "int2";
            case "int", "integer" -> "int4";
            case "bigint" -> "int8";
            case "decimal", "dec" -> "numeric";
            case "real" -> "float4";
            case "double" -> "float8";
            case "float" -> modifiers.isEmpty() || modifiers.getFirst() > REAL_BITS ? "float8" : "float4";
            case "char", "character", "nchar" -> varying ? "varchar" : "char";
            case "bit" -> varying ? "varbit" : "bit";
            default -> written;
        };
        return new TypeName(zoned ? name + "tz" : name, written.equals("float") ? List.of() : modifiers);
    }

    private static List<Integer> shapeAndSrid(Tokens tokens) {
        int shape = PlaceLimit.shapeNamed(tokens.peek().kind() == Token.Kind.STRING ? tokens.string() : tokens.name());
        int srid = !tokens.accept(",") ? 0 : tokens.accept("-") ? -tokens.integer() : tokens.integer();
        tokens.expect(")");
        return List.of(shape, srid);
    }

    /** Leaves out NATIONAL, and the schema. */
    private static String firstWord(Tokens tokens) {
        Token first = tokens.peek();
        if (!Keywords.seesFunctionName(tokens)) {
            throw first.syntaxError();
        }
        if (tokens.accept("national", "character") || tokens.accept("national", "char")) {
            return "char";
        }
        List<String> path = tokens.dottedName();
        List<String> schema = path.subList(0, path.size() - 1);
        boolean mayBeEnum =
                (!schema.isEmpty() && TableNames.isSchema(schema)) ? schema.contains("public") : schema.size() == 1;
        if (mayBeEnum && !tokens.areOfOldView()) {
            return schema.getLast() + "." + path.getLast();
        }
        // Earlier releases did not look at the schema.
        if (!schema.isEmpty()
                && !tokens.areOfOldView()
                && (!TableNames.isSchema(schema) || schema.contains("system"))) {
            throw first.place(new SqlException(
                    SqlState.UNDEFINED_OBJECT, "type \"" + String.join(".", path) + "\" does not exist"));
        }
        return path.getLast().equals("char") && tokens.peek(-1).kind() == Token.Kind.QUOTED
                ? TypeName.QUOTED_CHAR
                : path.getLast();
    }

    /** Reads any qualifier of an interval, such as DAY TO SECOND (3). In a constant, it comes after the string. */
    static TypeNode withIntervalFields(TypeNode type, Tokens tokens) {
        if (!type.name().name().equals("interval") || !tokens.peek().isOneOf(INTERVAL_UNITS)) {
            return type;
        }
        String fields = tokens.name();
        if (tokens.accept("to")) {
            if (!tokens.peek().isOneOf(INTERVAL_UNITS)) {
                throw tokens.peek().syntaxError();
            }
            fields += " to " + tokens.name();
        }
        TypeName name = fields.endsWith("second") && tokens.sees("(")
                ? new TypeName("interval", tokens.list(tokens::integer))
                : type.name();
        return new TypeNode(name, fields, 0, type.span());
    }

    /** As in PostgreSQL, a size between the brackets means nothing. */
    private static int dimensions(Tokens tokens) {
        boolean hasKeyword = tokens.accept("array");
        int dimensions = 0;
        for (; tokens.accept("["); dimensions++) {
            if (!tokens.sees("]")) {
                tokens.integer();
            }
            tokens.expect("]");
        }
        return hasKeyword ? Math.max(1, dimensions) : dimensions;
    }
}
