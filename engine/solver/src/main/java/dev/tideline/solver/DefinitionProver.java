package dev.tideline.solver;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.solver.Symbols.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds which laws an analyst's aggregate obeys. It calls Z3, so a node reaches it only through {@link ProverProcess}. */
final class DefinitionProver {
    private static final Duration FOR_ONE_CLAIM = Duration.ofSeconds(3);

    private final Context z3;
    private final Definition definition;
    private final Claims claims;
    private final List<Value> row;
    private final List<Value> a;
    private final List<Value> b;
    private final List<Value> c;

    private DefinitionProver(Context z3, Definition definition) {
        this.z3 = z3;
        this.definition = definition;
        this.claims = new Claims(z3, new Symbols(z3), definition);
        this.row = IntStream.range(0, definition.parameters().size())
                .mapToObj(this::anyArgument)
                .toList();
        this.a = anyState("a");
        this.b = anyState("b");
        this.c = anyState("c");
    }

    /** Reports ever better answers, so that running out of time on an extra law does not lose the others. */
    static void prove(Definition definition, Consumer<Defined> answers) {
        Optional<String> counterexample = new Counterexamples(definition).amongSamples();
        if (counterexample.isPresent()) {
            answers.accept(new Defined(definition, List.of(), counterexample.get()));
            return;
        }
        try (Context z3 = new Context()) {
            new DefinitionProver(z3, definition).prove(answers);
        }
    }

    private void prove(Consumer<Defined> answers) {
        Invariant invariant = invariant(_ -> z3.mkTrue());
        for (Law law : List.of(Law.SPECIFIED, Law.COMMUTATIVE, Law.ASSOCIATIVE)) {
            boolean liftMayFail =
                    law == Law.SPECIFIED && !proves(claims.symbols().succeeds(claims.lift(row)));
            if (liftMayFail || !holds(law, invariant)) {
                String objection = new Counterexamples(definition)
                        .fromZ3(claims, law, FOR_ONE_CLAIM)
                        .orElse(undecided(law));
                answers.accept(new Defined(definition, List.of(), objection));
                return;
            }
        }
        // The identity needs no proof: the interpreter never lets the formulas see an empty state.
        Set<Law> laws = EnumSet.copyOf(Law.MERGEABLE);
        answers.accept(new Defined(definition, List.copyOf(laws), null));
        for (Law law : List.of(Law.IDEMPOTENT, Law.RISES, Law.FALLS, Law.FOLLOWS_SIGN)) {
            if (law == Law.FOLLOWS_SIGN ? followsSign() : holds(law, invariant)) {
                laws.add(law);
                answers.accept(new Defined(definition, List.copyOf(laws), null));
            }
        }
    }

    private boolean followsSign() {
        return holds(Law.RISES, invariant(argument -> z3.mkGe(argument.number(), z3.mkReal(0))))
                && holds(Law.FALLS, invariant(argument -> z3.mkLe(argument.number(), z3.mkReal(0))));
    }

    private String undecided(Law law) {
        String claim = switch (law) {
            case COMMUTATIVE -> "the merge is commutative";
            case ASSOCIATIVE -> "the merge is associative";
            default -> "the lift and merge never divide by zero";
        };
        boolean rounds = definition.state().stream().map(Column::type).anyMatch(Type.DOUBLE::equals);
        return "The solver found neither a proof that " + claim + ", nor rows that show otherwise."
                + (rounds ? " A DOUBLE PRECISION state is rounded at every step; try NUMERIC, which is exact." : "");
    }

    private Invariant invariant(Function<Value, BoolExpr> ofEachArgument) {
        BoolExpr assumed = claims.symbols().all(row.stream().map(ofEachArgument).toList());
        return Invariant.find(claims, row, assumed, a, b, this::proves);
    }

    private boolean holds(Law law, Invariant invariant) {
        BoolExpr reachable = z3.mkAnd(invariant.of(a), invariant.of(b), invariant.of(c));
        return proves(z3.mkImplies(reachable, claims.of(law, a, b, c)));
    }

    private boolean proves(BoolExpr claim) {
        return Judgement.on(z3, claim, FOR_ONE_CLAIM) instanceof Judgement.Proved;
    }

    private Value anyArgument(int index) {
        return claims.symbols()
                .known(
                        definition.parameters().get(index).type().isNumber()
                                ? z3.mkRealConst("x" + index)
                                : z3.mkITE(z3.mkBoolConst("x" + index), z3.mkReal(1), z3.mkReal(0)));
    }

    private List<Value> anyState(String name) {
        List<Value> fields = new ArrayList<>();
        for (int field = 0; field < definition.state().size(); field++) {
            fields.add(new Value(z3.mkRealConst(name + field), z3.mkBoolConst(name + field + "null"), z3.mkFalse()));
        }
        return fields;
    }
}
