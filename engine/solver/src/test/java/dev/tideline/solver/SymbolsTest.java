package dev.tideline.solver;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.z3.Context;
import com.microsoft.z3.RatNum;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.algebra.defined.Formula;
import dev.tideline.algebra.defined.Formula.Operation;
import dev.tideline.algebra.defined.Interpreter;
import dev.tideline.algebra.defined.Ratio;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** A proof is worth something only if Z3 and the interpreter give a formula the same meaning. */
class SymbolsTest {
    private static final List<String> CONSTANTS = Arrays.asList(null, "0", "1", "1.0", "-2.5", "0.1", "100");
    /** Z3 is deliberately not told what rounding does. */
    private static final List<Operation> OPERATIONS = Stream.of(Operation.values())
            .filter(operation -> operation != Operation.TO_DOUBLE)
            .toList();

    @Property(tries = 200, shrinking = ShrinkingMode.OFF)
    void z3AndTheInterpreterAgreeOnRandomFormulas(@ForAll Random random) {
        try (Context z3 = new Context()) {
            for (int left = 50; left > 0; left--) {
                Formula formula = formula(random.nextInt(1, 5), random);
                assertThat(solved(new Symbols(z3).of(formula, List.of())))
                        .as("%s", formula)
                        .isEqualTo(run(formula));
            }
        }
    }

    private static Formula formula(int depth, Random random) {
        if (depth == 0) {
            return new Formula.Constant(CONSTANTS.get(random.nextInt(CONSTANTS.size())));
        }
        Operation operation = OPERATIONS.get(random.nextInt(OPERATIONS.size()));
        int operands = switch (operation) {
            case ABS, IS_NULL -> 1;
            case IF -> 3;
            default -> 2;
        };
        return new Formula.Apply(
                operation,
                Stream.generate(() -> formula(random.nextInt(depth), random))
                        .limit(operands)
                        .toList());
    }

    private static String solved(Symbols.Value value) {
        if (value.fails().simplify().isTrue()) {
            return "fails";
        }
        if (value.isNull().simplify().isTrue()) {
            return "null";
        }
        RatNum number = (RatNum) value.number().simplify();
        return Ratio.parse(number.getBigIntNumerator() + "/" + number.getBigIntDenominator())
                .toString();
    }

    private static String run(Formula formula) {
        Definition definition = new Definition("f", List.of(), List.of(), List.of(), List.of(), formula, Type.DOUBLE);
        try {
            Ratio result = new Interpreter(definition).result(new Ratio[0]);
            if (result == null) {
                return "null";
            }
            return Ratio.parse(result + (result.toString().contains("/") ? "" : "/1"))
                    .toString(); // In lowest terms.
        } catch (SqlException _) {
            return "fails";
        }
    }
}
