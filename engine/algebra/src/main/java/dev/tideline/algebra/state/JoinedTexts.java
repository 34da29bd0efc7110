package dev.tideline.algebra.state;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * STRING_AGG. Joining texts is not commutative, but collecting rows is. So the state is a bag of rows, and only
 * finishing sorts them: by their key, then by their text, so that no order of arrival shows.
 */
public final class JoinedTexts implements Accumulator {
    /** The name under which the laws of the merge were proved. */
    public static final String MODEL = "bag";

    private record Row(String text, String delimiter, String key) {}

    private static final Comparator<Row> ORDER =
            Comparator.comparing(Row::key).thenComparing(Row::text).thenComparing(Row::delimiter);

    /** Each row as three fields, each of them its length, a colon and its text. Null for a group without rows. */
    private final List<StringBuilder> bags = new ArrayList<>();

    private long heldBytes;

    @Override
    public void ensureGroups(int groups) {
        while (bags.size() < groups) {
            bags.add(null);
        }
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        for (int row = 0; row < count; row++) {
            if (arguments.get(0).get(row) instanceof String text
                    && arguments.get(1).get(row) instanceof String delimiter
                    && arguments.get(2).get(row) instanceof String key) {
                append(
                        groups[row],
                        text.length() + ":" + text + delimiter.length() + ":" + delimiter + key.length() + ":" + key);
            }
        }
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        for (int row = 0; row < count; row++) {
            if (states.getFirst().get(row) instanceof String rows) {
                append(groups[row], rows);
            }
        }
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        return List.of(texts(groups, count, StringBuilder::toString));
    }

    @Override
    public Vector finish(int[] groups, int count) {
        return texts(groups, count, JoinedTexts::joined);
    }

    @Override
    public long retainedBytes() {
        return heldBytes + 64L * bags.size();
    }

    private void append(int group, String rows) {
        // A batch has a repeated text only once, so its copies can fill the heap before any budget is asked.
        Cancellation.check();
        if (bags.get(group) == null) {
            bags.set(group, new StringBuilder());
        }
        bags.get(group).append(rows);
        // With room for the builder to grow, and for the copies that finishing makes.
        heldBytes += 8L * rows.length();
    }

    private Vector texts(int[] groups, int count, java.util.function.Function<StringBuilder, String> text) {
        VectorBuilder texts = new VectorBuilder(Type.TEXT);
        for (int i = 0; i < count; i++) {
            Cancellation.check();
            StringBuilder bag = bags.get(groups[i]);
            texts.add(bag == null ? null : text.apply(bag));
        }
        return texts.build();
    }

    private static String joined(StringBuilder bag) {
        List<Row> rows = new ArrayList<>();
        String[] fields = new String[3];
        for (int at = 0; at < bag.length(); ) {
            for (int field = 0; field < fields.length; field++) {
                int colon = bag.indexOf(":", at);
                at = colon + 1 + Integer.parseInt(bag, at, colon, 10);
                fields[field] = bag.substring(colon + 1, at);
            }
            rows.add(new Row(fields[0], fields[1], fields[2]));
        }
        rows.sort(ORDER);
        StringBuilder joined = new StringBuilder(rows.getFirst().text());
        rows.stream().skip(1).forEach(row -> joined.append(row.delimiter()).append(row.text()));
        return joined.toString();
    }
}
