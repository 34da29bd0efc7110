package dev.tideline.sql.bind;

import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.ObjectIds;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import dev.tideline.sql.typing.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Calls of the catalog's functions, and casts to REGCLASS and its kin. A function's body is SQL, which is bound in the place of
 * the call. Bodies have two functions more than other SQL: {@code fact(subject, key)}, which reads {@link Namespace#facts}, and
 * {@code raise(sqlstate, message)}. The facts become a literal of the plan, so the call means the same on any node.
 */
final class CatalogCalls {
    /** Only a body's scope has a table of this name. */
    private static final String IN_BODY = Field.hidden("routine");

    private static final String CASTS = "reg(class|type|proc|namespace|role)";

    private final Scope scope;
    private final Binding binding;

    CatalogCalls(Scope scope) {
        this.scope = scope;
        this.binding = scope.binding();
    }

    static boolean has(String name, Namespace names) {
        return CatalogQuestions.NAMES.contains(name)
                || name.matches(CASTS)
                || name.equals("pg_typeof")
                || !names.routines(name).isEmpty();
    }

    TypedExpression call(String name, List<TypedExpression> arguments) {
        if (CatalogQuestions.answers(binding, name, arguments)) {
            return CatalogQuestions.call(binding, name, arguments);
        }
        boolean isInBody = scope.names().tables().containsKey(IN_BODY);
        if (isInBody && name.equals("fact")) {
            return TypedExpression.of(fact(
                    arguments.getFirst(), Coercions.cast(arguments.getLast().value(), Type.TEXT)));
        }
        if (isInBody && name.equals("raise")) {
            return TypedExpression.of(new Call(
                    Function.RAISE,
                    arguments.stream().map(TypedExpression::value).toList(),
                    Type.TEXT));
        }
        if (arguments.size() == 1 && name.matches(CASTS)) {
            return cast(arguments.getFirst(), new TypeName(name, List.of()).type());
        }
        if (name.equals("pg_typeof") && arguments.size() == 1) {
            long unknown = 705;
            long oid = arguments.getFirst() instanceof TypedExpression.Typed(Expression value)
                    ? value.type().postgres().oid()
                    : unknown;
            return cast(TypedExpression.of(new Literal(oid, Type.OID)), Type.REGTYPE);
        }
        DeepStack.requireRoom();
        List<Namespace.Routine> routines = binding.lookups().routines(name);
        if (routines.isEmpty()) {
            throw SqlException.notSupported("The function " + name);
        }
        return routines.stream()
                .filter(routine -> suits(routine, arguments))
                .findFirst()
                .map(routine -> inline(routine, arguments))
                .orElseThrow(() -> Coercions.undefined(name, arguments));
    }

    TypedExpression cast(TypedExpression term, Type type) {
        String kind = type.element().postgres().shortName();
        boolean isName = !type.isArray() && (term instanceof TypedExpression.Untyped || term.is(Type.Kind.TEXT));
        TypedExpression numbers = isName ? oidOf(kind, term) : term;
        Expression oids = binding.fold(Coercions.explicit(numbers, new TypeName("oid", List.of(), type.isArray()))
                .value());
        Map<String, String> names = facts(kind + " name");
        return TypedExpression.of(
                oids instanceof Literal(Long oid, Type _)
                        ? new Literal(ObjectIds.pack(oid, names.get(oid.toString())), type)
                        : new Call(Function.NAME_OID, List.of(oids, listed(names)), type));
    }

    /** A dash stands for no object. */
    private TypedExpression oidOf(String kind, TypedExpression name) {
        boolean isDash = name instanceof TypedExpression.Untyped untyped && "-".equals(untyped.text());
        return call(kind + "in", List.of(isDash ? new TypedExpression.Untyped("0") : name));
    }

    /** No other record has names for its fields. */
    TypedExpression field(TypedExpression record, @Nullable String name) {
        if (!record.is(Type.Kind.PLACED_ELEMENT) || !("x".equals(name) || "n".equals(name))) {
            throw SqlException.notSupported("A field of a value that is no STRUCT (of JSON, write value ->> 'field')");
        }
        TypedExpression pattern = new TypedExpression.Untyped("x".equals(name) ? "(-?\\d+)," : ",(\\d+)");
        return binding.library()
                .call("substring", List.of(record.map(value -> Coercions.cast(value, Type.TEXT)), pattern))
                .map(digits -> Coercions.cast(digits, Type.INTEGER));
    }

    private static boolean suits(Namespace.Routine routine, List<TypedExpression> arguments) {
        return routine.types().size() == arguments.size()
                && IntStream.range(0, arguments.size()).allMatch(index -> {
                    Type wanted = routine.types().get(index);
                    return !(arguments.get(index) instanceof TypedExpression.Typed(Expression value))
                            || Types.common(value.type(), wanted).isPresent()
                            || (wanted.equals(Type.REGCLASS) && value.type().equals(Type.TEXT));
                });
    }

    private TypedExpression inline(Namespace.Routine routine, List<TypedExpression> arguments) {
        List<Field> parameters = new ArrayList<>();
        for (TypedExpression argument : arguments) {
            int index = parameters.size();
            parameters.add(new Field(
                    routine.parameters().get(index),
                    converted(argument, routine.types().get(index))));
        }
        Names names = new Names(parameters, Map.of(IN_BODY, parameters));
        return new ExpressionBinder(
                        new Scope(binding, scope.namespace(), null, new Block(Relation.unit(binding)), names, Map.of()))
                .term(routine.body());
    }

    /** A body gets a REGCLASS as its OID, since none needs the name. */
    private TypedExpression converted(TypedExpression argument, Type type) {
        if (!type.equals(Type.REGCLASS)) {
            return Coercions.explicit(argument, TypeName.of(type));
        }
        return argument instanceof TypedExpression.Untyped || argument.is(Type.Kind.TEXT)
                ? oidOf("regclass", argument)
                : converted(argument, Type.OID);
    }

    private Expression fact(TypedExpression subject, Expression key) {
        if (!(binding.fold(subject.value()) instanceof Literal(Object name, Type _))) {
            throw SqlException.notSupported("A question about a user who is not a constant");
        }
        Map<String, String> facts = name == null ? Map.of() : facts((String) name);
        return binding.fold(key) instanceof Literal(Object known, Type _)
                ? new Literal(known == null ? null : facts.get((String) known), Type.TEXT)
                : new Call(Function.LOOK_UP, List.of(key, listed(facts)), Type.TEXT);
    }

    private Map<String, String> facts(String subject) {
        DeepStack.requireRoom();
        return binding.lookups().session().facts(subject);
    }

    private static Literal listed(Map<String, String> facts) {
        ByteBuilder pairs = new ByteBuilder();
        facts.forEach((key, value) -> {
            PackedArray.add(pairs, key);
            PackedArray.add(pairs, value);
        });
        return new Literal(pairs.toString(), Type.TEXT_ARRAY);
    }
}
