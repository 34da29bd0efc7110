package dev.tideline.sql.typing;

import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.InfiniteTimes;
import dev.tideline.columns.NumberText;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.syntax.TypeName;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The scalar functions and the rarer operators, by name. Many are spelled out in terms of others. */
public final class Library {
    /** The functions written out in this class. The rest are in {@link Signatures}. */
    private static final Set<String> NAMES = Set.of("""
            nullif mod abs sign floor ceil round trunc ceiling radians degrees + - || & | # ~ ~* !~ !~* position \
            isfinite enum_range enum_first enum_last overlaps quote_literal quote_nullable btrim trim substring date coalesce greatest least concat concat_ws pi version \
            current_database current_catalog current_user current_role session_user pg_backend_pid fixed_decimal""".split(" "));

    private static final Set<String> SEE_PADDING = Set.of("~", "~*", "!~", "!~*", "like", "octet_length");

    private final Supplier<String> user;
    private final Supplier<String> sessionUser;
    private final int backendPid;

    private final Times times;
    private final UnaryOperator<Expression> folder;
    private final Optional<DeclaredScales> scales;

    /** @param scales if the plan is made only for this to read */
    public Library(
            Supplier<String> user,
            Supplier<String> sessionUser,
            int backendPid,
            Instant now,
            Instant statementStart,
            UnaryOperator<Expression> folder,
            Optional<DeclaredScales> scales) {
        this.user = user;
        this.sessionUser = sessionUser;
        this.backendPid = backendPid;
        this.folder = folder;
        this.times = new Times(now, statementStart, folder);
        this.scales = scales;
    }

    public Optional<DeclaredScales> scales() {
        return scales;
    }

    /** A NULL in the place of a value, whose column stays as that value's was declared. */
    public Literal absent(Type type) {
        Literal absent = new Literal(null, type);
        scales.ifPresent(declared -> declared.noteAbsent(absent));
        return absent;
    }

    /** A cast that the statement asks for. */
    public TypedExpression cast(TypedExpression term, TypeName name) {

        TypedExpression cast = Coercions.explicit(name.isOpenDecimal() ? withItsDigits(term) : term, name);
        return scales.isPresent() ? cast.map(value -> scales.get().marked(value, name)) : cast;
    }

    /** A constant double or text can be given the scale that its value needs. */
    private TypedExpression withItsDigits(TypedExpression term) {
        if (!(term instanceof TypedExpression.Typed(Expression value)) || Types.isExact(value.type())) {
            return term;
        }
        return folder.apply(value) instanceof Literal constant
                ? Literals.asDecimal(constant).map(TypedExpression::of).orElse(term)
                : term;
    }

    public static boolean has(String name) {
        return NAMES.contains(name) || Times.has(name) || Derived.has(name) || Powers.has(name) || Signatures.has(name);
    }

    public TypedExpression call(String name, List<TypedExpression> arguments) {
        for (TypedExpression argument : arguments) {
            if (ArrayTerms.countsFromZero(argument)) {
                return ArrayTerms.callWithVector(this, name, arguments);
            }
        }
        if (SEE_PADDING.contains(name)
                && !arguments.isEmpty()
                && arguments.getFirst().is(Type.Kind.BPCHAR)) {
            List<TypedExpression> padded = new ArrayList<>(arguments);
            padded.set(0, Coercions.withPadding(padded.getFirst()));
            return call(name, padded);
        }
        Optional<TypedExpression> declared = arguments.stream().anyMatch(Library::hasOnlyDeclaredFunctions)
                ? Signatures.find(name, arguments)
                : Optional.empty();
        if (declared.isPresent()) {
            return declared.get();
        }
        if (Times.has(name)) {
            return times.call(name, arguments);
        }
        if (Derived.has(name)) {
            return new Derived(this, folder).call(name, arguments);
        }
        if (Powers.has(name)) {
            return new Powers(folder).call(name, arguments);
        }
        if (!NAMES.contains(name)) {
            return Signatures.call(name, arguments);
        }
        TypedExpression first = arguments.isEmpty() ? null : arguments.getFirst();
        TypedExpression last = arguments.isEmpty() ? null : arguments.getLast();
        if (first == null) {
            return constant(name);
        }
        return switch (name + "/" + arguments.size()) {
            case "isfinite/1" -> isFinite(first);
            case "enum_range/1", "enum_first/1", "enum_last/1" -> labels(name, first);
            case "overlaps/4" -> Overlaps.of(this, arguments);
            case "nullif/2" -> nullIf(first, last);
            case "+/2" -> Arithmetic.apply(Function.ADD, first, last);
            case "-/2" -> Arithmetic.apply(Function.SUBTRACT, first, last);
            case "mod/2" -> Arithmetic.apply(Function.MODULO, first, last);
            case "abs/1", "sign/1", "floor/1", "ceil/1", "round/1", "trunc/1" -> rounding(name, arguments);
            case "round/2", "trunc/2" -> rounding(name, List.of(asRounded(first), last));
            case "ceiling/1" -> rounding("ceil", arguments);
            case "radians/1" -> Arithmetic.apply(Function.MULTIPLY, first, number(Math.PI / 180));
            case "degrees/1" -> Arithmetic.apply(Function.DIVIDE, first, number(Math.PI / 180));
            case "||/2" -> concatenate(first, last);
            case "&/2" -> bitwise(Function.BIT_AND, first, last);
            case "|/2" -> bitwise(Function.BIT_OR, first, last);
            case "#/2" -> bitwise(Function.BIT_XOR, first, last);
            case "~/2", "~*/2", "!~/2", "!~*/2" -> {
                TypedExpression matches =
                        Signatures.call("regexp_like", first, last, text(name.endsWith("*") ? "i" : ""));
                yield TypedExpression.of(Conditions.notIf(name.startsWith("!"), matches.value()));
            }
            case "quote_literal/1" ->
                TypedExpression.of(new Call(Function.QUOTE_LITERAL, List.of(asText(first)), Type.TEXT));
            case "quote_nullable/1" -> variadic("coalesce", List.of(call("quote_literal", arguments), text("NULL")));
            case "position/2" -> Signatures.call("strpos", first, last);
            case "btrim/1", "btrim/2", "trim/1", "trim/2" -> {
                TypedExpression characters = arguments.size() == 2 ? last : text(" ");
                yield Signatures.call("ltrim", Signatures.call("rtrim", first, characters), characters);
            }
            case "substring/2" -> substring(List.of(first, last.parameterAs(Type.TEXT)));
            case "substring/3" -> substring(arguments);
            case "date/1" -> Coercions.explicit(first.parameterAs(Type.TIMESTAMPTZ), new TypeName("date", List.of()));

            default -> variadic(name, arguments);
        };
    }

    /** No function that is written out here is meant for these types, unless it takes any type. */
    private static boolean hasOnlyDeclaredFunctions(TypedExpression term) {
        return Stream.of(Type.Kind.TIME, Type.Kind.BYTEA, Type.Kind.JSON, Type.Kind.JSONB, Type.Kind.ARRAY)
                .anyMatch(term::is);
    }

    private TypedExpression variadic(String name, List<TypedExpression> arguments) {
        return switch (name) {
            case "coalesce", "greatest", "least" -> {
                String function = name.toUpperCase(Locale.ROOT);
                List<Expression> values = Coercions.unify(arguments, function);
                Type type = values.getFirst().type();
                if (!name.equals("coalesce") && PaddedTextType.holdsSpaces(type)) {
                    List<Expression> signed = new ArrayList<>(values);
                    signed.addFirst(Literals.bigint(name.equals("greatest") ? 1 : -1));
                    yield TypedExpression.of(new Call(Function.PADDED_EXTREME, signed, type));
                }
                if (!name.equals("coalesce") && !type.isItsOwnKey() && !type.equals(Type.INTERVAL)) {
                    throw SqlException.notSupported(function + " of " + type);
                }
                yield TypedExpression.of(new Call(
                        Function.valueOf(function), values, values.getFirst().type()));
            }
            case FixedDecimals.NAME -> FixedDecimals.call(arguments);
            case "concat" -> join(Literals.text(""), arguments);
            case "concat_ws" -> join(asText(arguments.getFirst()), arguments.subList(1, arguments.size()));
            default -> Signatures.call(name, arguments);
        };
    }

    private TypedExpression constant(String name) {

        return switch (name) {
            case "pi" -> number(Math.PI);
            case "version" -> text("PostgreSQL 15.0 (Tideline)");

            case "current_database", "current_catalog" -> text("tideline");
            case "pg_backend_pid" -> TypedExpression.of(new Literal((long) backendPid, Type.INTEGER));
            case "current_user", "current_role" -> text(user.get());
            case "session_user" -> text(sessionUser.get());
            default -> Signatures.call(name);
        };
    }

    private static TypedExpression labels(String name, TypedExpression term) {
        Type type = term.value().type();
        List<String> labels = type.enumLabels()
                .map(EnumLabels::labels)
                .filter(all -> !all.isEmpty() || name.equals("enum_range"))
                .orElseThrow(() -> Coercions.undefined(name, List.of(term)));
        return TypedExpression.of(
                name.equals("enum_range")
                        ? new Literal(PackedArray.of(labels).toString(), Type.arrayOf(type))
                        : new Literal(name.equals("enum_first") ? labels.getFirst() : labels.getLast(), type));
    }

    private static TypedExpression isFinite(TypedExpression time) {
        Type type = time.value().type();
        if (type.equals(Type.INTERVAL)) {
            return TypedExpression.of(Conditions.compare(Function.EQUAL, time, time));
        }
        if (!type.isTime()) {
            throw Coercions.undefined("isfinite", List.of(time));
        }
        return TypedExpression.of(Expressions.and(List.of(
                Expressions.test(Function.GREATER, time.value(), new Literal(-InfiniteTimes.of(type), type)),
                Expressions.test(Function.LESS, time.value(), new Literal(InfiniteTimes.of(type), type)))));
    }

    private TypedExpression nullIf(TypedExpression value, TypedExpression other) {
        Expression result = value instanceof TypedExpression.Untyped
                ? Coercions.unify(List.of(value, other), "NULLIF").getFirst()
                : value.value();
        if (other.is(Type.Kind.DOUBLE) || other.is(Type.Kind.REAL)) {
            result = value.is(Type.Kind.REAL)
                            || !Types.isNumber(result.type())
                            || value instanceof TypedExpression.Untyped
                    ? result
                    : Coercions.cast(result, Type.DOUBLE);
        } else if (other.isDecimal() && result.type().isInteger()) {
            result = Coercions.unify(List.of(value, other), "NULLIF").getFirst();
        }
        Expression same = Conditions.compare(Function.EQUAL, value, other);
        // PostgreSQL compares a VARCHAR(n) as a TEXT, and gives it back as one.
        Literal nothing = result.type().equals(Type.TEXT) ? new Literal(null, Type.TEXT) : absent(result.type());
        return TypedExpression.of(Conditions.choose(same, nothing, result));
    }

    /** A value without a type is rounded to digits as a decimal, unless only a double can hold it. */
    private static TypedExpression asRounded(TypedExpression term) {
        return term instanceof TypedExpression.Untyped untyped
                        && (untyped.text() == null || !NumberText.isNotFinite(NumberText.withoutSpaces(untyped.text())))
                ? TypedExpression.of(untyped.as(Type.numeric(0)))
                : term;
    }

    /** ABS, SIGN and the functions that round. Like PostgreSQL, the latter take a lone integer as a double. */
    private TypedExpression rounding(String name, List<TypedExpression> arguments) {
        Function function = Function.valueOf(name.toUpperCase(Locale.ROOT));
        if (function == Function.ABS && arguments.getFirst().is(Type.Kind.REAL)) {
            return Coercions.throughDouble(arguments.getFirst(), value -> rounding(name, List.of(value)));
        }
        Expression value = Coercions.typed(Coercions.realAsDouble(arguments.getFirst()), Type.DOUBLE);
        if (!Types.isNumber(value.type())) {
            throw Coercions.undefined(name, arguments);
        }
        if (function == Function.ABS) {
            return TypedExpression.of(new Call(function, List.of(value), value.type()));
        }
        List<Expression> values = new ArrayList<>(List.of(value));
        int scale = 0;
        if (arguments.size() == 2) {
            values.add(folder.apply(Coercions.implicit(arguments.getLast(), Type.BIGINT)
                    .orElseThrow(() -> Coercions.undefined(name, arguments))));
            scale = values.getLast() instanceof Literal(Long digits, Type _)
                    ? Math.clamp(
                            digits,
                            0,
                            value.type().isNumeric()
                                    ? Numerics.MOST_ROUNDED_SCALE
                                    : Math.max(Types.SAFE_SCALE, value.type().scale()))
                    : value.type().scale();
        } else if (value.type().isInteger()) {
            values.set(0, Coercions.cast(value, Type.DOUBLE));
        }
        if (!Types.isExact(values.getFirst().type())) {
            return TypedExpression.of(new Call(function, values, Type.DOUBLE));
        }
        boolean hasScale = arguments.size() == 1 || values.getLast() instanceof Literal;
        boolean staysNumeric = value.type().isNumeric() && (!hasScale || scale > Types.SAFE_SCALE || mayBeHuge(value));
        Type type =
                staysNumeric ? Type.numeric(scale) : Types.decimal(value.type().wholeDigits() + 1, scale);
        return TypedExpression.of(new Call(function, values, type));
    }

    /**
     * A rounded ratio or average is a DECIMAL, which is faster and which files can hold. Powers soon outgrow one. Of a
     * column, only its scale tells which it is.
     */
    private static boolean mayBeHuge(Expression value) {
        return switch (value) {
            case Call call ->
                call.function() == Function.POWER
                        || call.function() == Function.EXP
                        || call.arguments().stream().anyMatch(Library::mayBeHuge);
            case Literal constant -> constant.type().isNumeric();
            case Expression.Reference column ->
                column.type().isNumeric() && column.type().scale() < Numerics.QUOTIENT_SCALE;
        };
    }

    private static TypedExpression bitwise(Function function, TypedExpression left, TypedExpression right) {
        List<Expression> values = Coercions.tryToUnify(List.of(left, right))
                .filter(both -> both.getFirst().type().isInteger())
                .orElseThrow(() -> Arithmetic.undefined(function, left, right));
        return TypedExpression.of(new Call(function, values, values.getFirst().type()));
    }

    private static TypedExpression concatenate(TypedExpression left, TypedExpression right) {
        if (!Types.isText(left.value().type()) && !Types.isText(right.value().type())
                || left.is(Type.Kind.ARRAY)
                || right.is(Type.Kind.ARRAY)) {
            throw Coercions.undefined("operator ||", List.of(left, right));
        }
        return TypedExpression.of(concatenate(asText(left), asText(right)));
    }

    private static Expression concatenate(Expression left, Expression right) {
        return new Call(Function.CONCAT, List.of(left, right), Type.TEXT);
    }

    /** Puts the separator before each part that is not NULL, then takes off the first one. */
    private static TypedExpression join(Expression separator, List<TypedExpression> parts) {
        Expression joined = Literals.text("");
        for (TypedExpression part : parts) {
            Expression shown = part.is(Type.Kind.BOOLEAN)
                    ? Signatures.call("left", TypedExpression.of(asText(part)), TypedExpression.of(Literals.bigint(1)))
                            .value()
                    : asText(Coercions.withPadding(part));
            List<Expression> orNothing = List.of(concatenate(separator, shown), Literals.text(""));
            joined = concatenate(joined, new Call(Function.COALESCE, orNothing, Type.TEXT));
        }
        TypedExpression start = Arithmetic.apply(
                Function.ADD,
                Signatures.call("length", TypedExpression.of(separator)),
                TypedExpression.of(Literals.bigint(1)));
        return Signatures.call("substring", TypedExpression.of(joined), start);
    }

    private static TypedExpression substring(List<TypedExpression> plain) {
        if (plain.size() == 2 && isText(plain.getLast())) {
            List<Expression> texts = Stream.of(plain.getFirst(), plain.getLast(), text(""))
                    .map(term -> Coercions.implicit(term, Type.TEXT)
                            .orElseThrow(() -> Coercions.undefined("substring", plain)))
                    .toList();
            return TypedExpression.of(new Call(Function.REGEXP_EXTRACT, texts, Type.TEXT));
        }
        if (plain.size() == 3
                && plain.stream()
                        .skip(1)
                        .allMatch(term -> term.is(Type.Kind.TEXT) || term instanceof TypedExpression.Untyped)) {
            TypedExpression part = plain.getFirst();
            for (TypedExpression pattern : SimilarPatterns.forSubstring(plain.get(1), plain.getLast())) {
                part = substring(List.of(part, pattern));
            }
            return part;
        }
        return Signatures.call("substring", plain);
    }

    private static boolean isText(TypedExpression term) {
        return term.is(Type.Kind.TEXT) || term instanceof TypedExpression.Untyped untyped && untyped.text() != null;
    }

    private static Expression asText(TypedExpression term) {
        return Coercions.cast(term.value(), Type.TEXT);
    }

    private static TypedExpression text(String value) {
        return TypedExpression.of(Literals.text(value));
    }

    private static TypedExpression number(double value) {
        return TypedExpression.of(new Literal(value, Type.DOUBLE));
    }
}
