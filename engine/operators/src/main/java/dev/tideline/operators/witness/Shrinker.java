package dev.tideline.operators.witness;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Drops rows from a witness, lowers their copies and makes their values plainer, for as long as it stays a witness. */
final class Shrinker {
    /** Only the plainest few values of a type are tried. */
    private static final int PLAIN_VALUES = 3;

    private record Attempt(List<TinyRow> finished, List<TinyRow> late) {}

    private final RowInventor inventor;
    private final BiFunction<List<TinyRow>, List<TinyRow>, Optional<Counterexample>> check;

    /** @param check runs finished and late rows, and says whether they are a witness */
    Shrinker(RowInventor inventor, BiFunction<List<TinyRow>, List<TinyRow>, Optional<Counterexample>> check) {
        this.inventor = inventor;
        this.check = check;
    }

    Counterexample shrink(Counterexample witness) {
        Optional<Counterexample> smaller = smaller(witness);
        while (smaller.isPresent()) {
            witness = smaller.get();
            smaller = smaller(witness);
        }
        return witness;
    }

    private Optional<Counterexample> smaller(Counterexample witness) {
        List<Attempt> attempts = new ArrayList<>();
        for (List<TinyRow> finished : simpler(witness.finished())) {
            // "With no rows at all, the count is 0" is a witness, but one that explains little.
            if (!finished.isEmpty()) {
                attempts.add(new Attempt(finished, witness.late()));
            }
        }
        simpler(witness.late()).forEach(late -> attempts.add(new Attempt(witness.finished(), late)));
        Stream.concat(witness.finished().stream(), witness.late().stream())
                .forEach(row -> addRenamings(row, witness, attempts));
        return attempts.stream()
                .flatMap(attempt -> check.apply(attempt.finished(), attempt.late()).stream())
                .findFirst();
    }

    /** Each has one change. Those that save the most come first. */
    private List<List<TinyRow>> simpler(List<TinyRow> rows) {
        List<List<TinyRow>> simpler = new ArrayList<>();
        for (int index = 0; index < rows.size(); index++) {
            simpler.add(new ArrayList<>(rows));
            simpler.getLast().remove(index);
        }
        for (int index = 0; index < rows.size(); index++) {
            TinyRow row = rows.get(index);
            for (TinyRow changed :
                    Stream.concat(withFewerCopies(row), withPlainerValue(row)).toList()) {
                simpler.add(new ArrayList<>(rows));
                simpler.getLast().set(index, changed);
            }
        }
        return simpler;
    }

    private static Stream<TinyRow> withFewerCopies(TinyRow row) {
        return IntStream.iterate(row.copies() - 1, fewer -> fewer > 0, fewer -> fewer / 2)
                .mapToObj(fewer -> row.times(row.copies() - fewer));
    }

    private Stream<TinyRow> withPlainerValue(TinyRow row) {
        return inventor.relevant(row.table()).stream()
                .flatMap(ordinal -> plainer(row, ordinal).stream().map(value -> row.with(ordinal, value)));
    }

    /** A key that two rows share can change only in both at once. */
    private void addRenamings(TinyRow row, Counterexample witness, List<Attempt> attempts) {
        for (int ordinal : inventor.relevant(row.table())) {
            Type type = row.table().column(ordinal).type();
            Object old = row.values().get(ordinal);
            for (Object value : plainer(row, ordinal)) {
                attempts.add(new Attempt(
                        renamed(witness.finished(), type, old, value), renamed(witness.late(), type, old, value)));
            }
        }
    }

    private static List<TinyRow> renamed(List<TinyRow> rows, Type type, Object old, Object value) {
        List<TinyRow> renamed = new ArrayList<>();
        for (TinyRow row : rows) {
            List<Column> columns = row.table().columns();
            for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
                if (columns.get(ordinal).type().equals(type)
                        && Objects.equals(row.values().get(ordinal), old)) {
                    row = row.with(ordinal, value);
                }
            }
            renamed.add(row);
        }
        return renamed;
    }

    private List<Object> plainer(TinyRow row, int ordinal) {
        List<Object> candidates = LikelyValues.plain(row.table().column(ordinal).type());
        int place = candidates.indexOf(row.values().get(ordinal));
        return candidates.stream()
                .limit(place < 0 ? PLAIN_VALUES : Math.min(place, PLAIN_VALUES))
                .toList();
    }
}
