package dev.tideline.solver;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.IntExpr;
import com.microsoft.z3.IntNum;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.algebra.defined.Interpreter;
import dev.tideline.algebra.defined.Ratio;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.solver.Symbols.Value;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Looks for three rows that break a law. Wherever they come from, they count only if they break it when run. */
final class Counterexamples {
    private static final int ROWS = 3;
    private static final int SAMPLES = 300;

    private final Definition definition;
    private final Interpreter interpreter;

    Counterexamples(Definition definition) {
        this.definition = definition;
        this.interpreter = new Interpreter(definition);
    }

    /** Small numbers expose most mistakes, and are the easiest to follow. Z3 cannot expose rounding, but these can. */
    Optional<String> amongSamples() {
        Random random = new Random(0);
        for (int sample = 0; sample < SAMPLES; sample++) {
            List<BigDecimal> units = new ArrayList<>();
            for (int row = 0; row < ROWS; row++) {
                for (Column parameter : definition.parameters()) {
                    units.add(sample(sample, parameter.type(), random));
                }
            }
            Optional<String> found = replay(rows(units));
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    /** Later samples may be negative, and the last doubles may be large enough to swallow the others. */
    private static BigDecimal sample(int number, Type type, Random random) {
        int most = 2 + number / 30;
        BigDecimal small = BigDecimal.valueOf(random.nextInt(number < SAMPLES / 3 ? 0 : -most, most));
        boolean large = type.equals(Type.DOUBLE) && number > 2 * SAMPLES / 3 && random.nextBoolean();
        return large ? BigDecimal.valueOf(small.signum()).movePointRight(17) : small;
    }

    Optional<String> fromZ3(Claims claims, Law law, Duration limit) {
        Context z3 = claims.z3();
        List<IntExpr> unknowns = new ArrayList<>();
        List<BoolExpr> inRange = new ArrayList<>();
        List<List<Value>> states = new ArrayList<>();
        for (int row = 0; row < ROWS; row++) {
            List<Value> values = new ArrayList<>();
            for (Column parameter : definition.parameters()) {
                IntExpr units = z3.mkIntConst("units" + unknowns.size());
                unknowns.add(units);
                if (!parameter.type().isNumber()) {
                    inRange.add(z3.mkAnd(z3.mkGe(units, z3.mkInt(0)), z3.mkLe(units, z3.mkInt(1))));
                }
                String unit =
                        BigDecimal.ONE.movePointLeft(scale(parameter.type())).toPlainString();
                values.add(claims.symbols().known(z3.mkMul(z3.mkInt2Real(units), z3.mkReal(unit))));
            }
            states.add(claims.lift(values));
        }
        BoolExpr claim = z3.mkImplies(
                claims.symbols().all(inRange), claims.of(law, states.get(0), states.get(1), states.get(2)));
        if (!(Judgement.on(z3, claim, limit) instanceof Judgement.Refuted refuted)) {
            return Optional.empty();
        }
        return replay(rows(unknowns.stream()
                .map(units -> new BigDecimal(((IntNum) refuted.counterexample().eval(units, true)).getBigInteger()))
                .toList()));
    }

    /** Reads whole numbers as multiples of each parameter's smallest step. */
    private List<Ratio[]> rows(List<BigDecimal> units) {
        int width = definition.parameters().size();
        List<Ratio[]> rows = new ArrayList<>();
        for (int at = 0; at < units.size(); at++) {
            if (at % width == 0) {
                rows.add(new Ratio[width]);
            }
            Type type = definition.parameters().get(at % width).type();
            BigDecimal value =
                    type.isNumber() ? units.get(at) : units.get(at).abs().remainder(BigDecimal.TWO);
            rows.getLast()[at % width] = Ratio.of(value.movePointLeft(scale(type)));
        }
        return rows;
    }

    private static int scale(Type type) {
        return type.kind() == Type.Kind.DOUBLE ? 1 : Math.min(type.scale(), 2);
    }

    private Optional<String> replay(List<Ratio[]> rows) {
        try {
            Ratio[] x = interpreter.lift(rows.get(0));
            Ratio[] y = interpreter.lift(rows.get(1));
            Ratio[] z = interpreter.lift(rows.get(2));
            Ratio[] xy = interpreter.merge(x, y);
            Ratio[] yx = interpreter.merge(y, x);
            if (Arrays.compare(xy, yx) != 0) {
                return Optional.of("The merge is not commutative. With %s: merge(p, q) is %s, but merge(q, p) is %s."
                        .formatted(describe(rows.subList(0, 2)), state(xy), state(yx)));
            }
            Ratio[] leftFirst = interpreter.merge(xy, z);
            Ratio[] rightFirst = interpreter.merge(x, interpreter.merge(y, z));
            if (Arrays.compare(leftFirst, rightFirst) != 0) {
                return Optional.of(
                        "The merge is not associative. With %s: merge(merge(p, q), r) is %s, but merge(p, merge(q, r)) is %s."
                                .formatted(describe(rows), state(leftFirst), state(rightFirst)));
            }
            return Optional.empty();
        } catch (SqlException failure) {
            return Optional.of(
                    "The lift or merge can fail. With %s: %s.".formatted(describe(rows), failure.getMessage()));
        }
    }

    private String describe(List<Ratio[]> rows) {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> "pqr".charAt(row) + " = " + named(definition.parameters(), rows.get(row)))
                .collect(Collectors.joining(", ", "the rows ", ""));
    }

    private String state(Ratio[] fields) {
        return named(definition.state(), fields);
    }

    private static String named(List<Column> columns, Ratio[] values) {
        return IntStream.range(0, values.length)
                .mapToObj(i -> columns.get(i).name() + ": "
                        + text(values[i], columns.get(i).type()))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private static String text(Ratio value, Type type) {
        if (value == null) {
            return "NULL";
        }
        return type.isNumber() ? value.toString() : Boolean.toString(value.compareTo(Ratio.ZERO) != 0);
    }
}
