package dev.tideline.algebra.defined;

import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** What analysts' aggregates share, proved or not: an object for each group, which travels as one text. */
abstract class DefinedAccumulator<State> implements Accumulator {
    private static final String NULL = "n";

    final Interpreter interpreter;
    private final Type resultType;
    private final List<Type> argumentTypes;
    private final List<State> states = new ArrayList<>();
    private long heldBytes;

    DefinedAccumulator(Definition definition, List<Type> argumentTypes) {
        this.interpreter = new Interpreter(definition);
        this.resultType = definition.resultType();
        this.argumentTypes = argumentTypes;
    }

    /** Here and in {@link #withExported}, the state is null at first. */
    abstract State withRow(State state, Ratio[] row);

    abstract State withExported(State state, String exported);

    abstract String exported(State state);

    abstract Ratio[] fields(State state);

    abstract long bytes(State state);

    @Override
    public final void ensureGroups(int groups) {
        while (states.size() < groups) {
            states.add(null);
        }
    }

    @Override
    public final void add(int[] groups, int count, List<Vector> arguments) {
        for (int row = 0; row < count; row++) {
            if (!hasNull(arguments, row)) {
                Ratio[] values = new Ratio[arguments.size()];
                for (int i = 0; i < values.length; i++) {
                    values[i] = Ratio.of(arguments.get(i), row, argumentTypes.get(i));
                }
                put(groups[row], withRow(take(groups[row]), values));
            }
        }
    }

    @Override
    public final void merge(int[] groups, int count, List<Vector> exported) {
        for (int row = 0; row < count; row++) {
            if (exported.getFirst().get(row) instanceof String text) {
                put(groups[row], withExported(take(groups[row]), text));
            }
        }
    }

    @Override
    public final List<Vector> export(int[] groups, int count) {
        VectorBuilder texts = new VectorBuilder(Type.TEXT);
        for (int i = 0; i < count; i++) {
            State state = states.get(groups[i]);
            texts.add(state == null ? null : exported(state));
        }
        return List.of(texts.build());
    }

    @Override
    public final Vector finish(int[] groups, int count) {
        VectorBuilder results = new VectorBuilder(resultType);
        for (int i = 0; i < count; i++) {
            State state = states.get(groups[i]);
            Ratio result = state == null ? null : interpreter.result(fields(state));
            results.add(result == null ? null : result.toValue(resultType));
        }
        return results.build();
    }

    @Override
    public final long retainedBytes() {
        return heldBytes + 8L * states.size();
    }

    static boolean isLong(Ratio[] fields) {
        for (Ratio field : fields) {
            if (field != null && field.isLong()) {
                return true;
            }
        }
        return false;
    }

    static long bytesOf(Ratio[] fields) {
        long bytes = 48;
        for (Ratio field : fields) {
            bytes += 8 + (field == null ? 0 : field.retainedBytes());
        }
        return bytes;
    }

    static String write(Ratio[] numbers) {
        return Arrays.stream(numbers)
                .map(number -> number == null ? NULL : number.toString())
                .collect(Collectors.joining(" "));
    }

    static Ratio[] read(String text) {
        return Arrays.stream(text.split(" "))
                .map(number -> number.equals(NULL) ? null : Ratio.parse(number))
                .toArray(Ratio[]::new);
    }

    private State take(int group) {
        State state = states.get(group);
        heldBytes -= state == null ? 0 : bytes(state);
        return state;
    }

    private void put(int group, State state) {
        heldBytes += bytes(state);
        states.set(group, state);
    }

    private static boolean hasNull(List<Vector> arguments, int row) {
        for (Vector argument : arguments) {
            if (argument.isNull(row)) {
                return true;
            }
        }
        return false;
    }
}
