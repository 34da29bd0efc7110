package dev.tideline.algebra.state;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.OrderedKey;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.ShortStrings;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * MIN, MAX, ARG_MIN or ARG_MAX over a text or with tie-breakers, which no fixed number of words can hold.
 * The state is the best row so far, with its last argument compared first. The others only settle ties, and one that
 * does not sort as it is held, such as a document, does so by its key.
 */
public final class TextExtreme implements Accumulator {
    /** A text in the dictionary of one argument of the batch in hand. */
    private record Entry(int argument, int code) {}

    private static final int OBJECT_BYTES = 24;

    /** A batch has a repeated text only once. If it is this long, the groups that keep it share one copy too. */
    private static final int LEAST_SHARED_BYTES = 1024;

    /** With more, few get two rows from one dictionary. */
    private static final int MOST_GROUPS_BY_CODES = 1 << 15;

    private final boolean greatest;
    private final List<Type> types;
    /** By argument, then by group: UTF-8 bytes for text, a boxed value otherwise, null for no row. */
    private final Object[][] best;

    /** By argument, then by group: the key of the best, from its first tie on. Empty for an argument that needs none. */
    private final Object[][] bestOrders;

    /** For each long text, how many groups keep it. */
    private final Map<byte[], Integer> keepers = new IdentityHashMap<>();

    /** If the last argument is a text: for each group, the {@linkplain #rank rank} of the best, or zero. */
    private long[] ranks = {};

    /** The latest sorted dictionary, and how many there have been. */
    private WeakReference<Dictionary> coded = new WeakReference<>(null);

    private long dictionaries;
    /** For each group, the number of the last such dictionary that gave it a row, above the rank of its best code there. */
    private long[] bestCodes = {};

    private long heldBytes;

    /** Storing it stops the compiler from dropping the loads. */
    private int touched;

    public TextExtreme(boolean greatest, List<Type> types) {
        this.greatest = greatest;
        this.types = types;
        this.best = new Object[types.size()][0];
        this.bestOrders = new Object[types.size()][0];
    }

    /** The name under which the laws of choosing between two rows were proved. Tie-breakers rank as part of the value. */
    public static String model(boolean greatest, int arguments) {
        return (arguments > 1 ? "arg_" : "") + (greatest ? "max" : "min") + "(text)";
    }

    @Override
    public void ensureGroups(int groups) {
        if (groups > best[0].length) {
            int length = Math.max(groups, 2 * best[0].length);
            Arrays.setAll(best, argument -> Arrays.copyOf(best[argument], length));
            Arrays.setAll(
                    bestOrders, argument -> Arrays.copyOf(bestOrders[argument], tiesByKey(argument) ? length : 0));
            ranks = Arrays.copyOf(ranks, types.getLast().layout() == Type.Layout.TEXT ? length : 0);
        }
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        Vector[] columns = arguments.toArray(Vector[]::new);
        Map<Entry, byte[]> copies = new HashMap<>();
        Vector keys = columns[columns.length - 1];
        Object[] bestKeys = best[columns.length - 1];
        if (keys instanceof TextVector texts) {
            addByRanks(groups, count, columns, texts, copies);
            return;
        }
        for (int row = nextContender(keys, bestKeys, groups, 0, count);
                row < count;
                row = nextContender(keys, bestKeys, groups, row + 1, count)) {
            if (wins(columns, row, groups[row])) {
                for (int argument = 0; argument < columns.length; argument++) {
                    keep(argument, groups[row], copy(columns, argument, row, copies));
                }
            }
        }
    }

    /** Most texts lose by their first few bytes. Of the others, a repeat need not be compared with the same group's again. */
    private void addByRanks(int[] groups, int count, Vector[] columns, TextVector texts, Map<Entry, byte[]> copies) {
        try (Scratchpad scratchpad = Scratchpad.open()) {
            int[] codes = texts.codes();
            int[] contenders = scratchpad.ints(count);
            int listed = listContenders(groups, count, texts, contenders, scratchpad);
            for (int i = 0; i < listed; i++) {
                int row = contenders[i];
                if (wins(columns, row, groups[row])) {
                    for (int argument = 0; argument < columns.length; argument++) {
                        keep(argument, groups[row], copy(columns, argument, row, copies));
                    }
                    ranks[groups[row]] =
                            rank(texts.dictionary().bytes(), texts.dictionary().offsets(), codes[row]);
                }
            }
        }
    }

    private int listContenders(int[] groups, int count, TextVector texts, int[] rows, Scratchpad scratchpad) {
        int[] codes = texts.codes();
        Dictionary dictionary = texts.dictionary();
        if (best.length == 1 && dictionary.isSorted() && ranks.length <= MOST_GROUPS_BY_CODES) {
            int listed = listRecords(groups, count, texts, rows);
            touched += touch(texts, rows, listed, scratchpad);
            return dropLosers(groups, texts, rows, listed);
        }
        if (best.length == 1 && texts.nulls() == null && dictionary.size() <= count / 2) {
            return dropLosers(groups, texts, rows, listFirsts(groups, count, texts, rows, scratchpad));
        }
        touched += Dictionary.areConsecutive(codes, count) ? 0 : dictionary.touch(codes, 0, count);
        for (int row = 0; row < count; row++) {
            rows[row] = row;
        }
        return dropLosers(groups, texts, rows, count);
    }

    /** Lists the rows whose codes beat all that their groups have had from this dictionary. It reads no text. */
    private int listRecords(int[] groups, int count, TextVector texts, int[] rows) {
        if (!coded.refersTo(texts.dictionary())) {
            coded = new WeakReference<>(texts.dictionary());
            dictionaries++;
        }
        bestCodes = bestCodes.length < ranks.length ? Arrays.copyOf(bestCodes, ranks.length) : bestCodes;
        long[] records = bestCodes;
        int[] codes = texts.codes();
        boolean[] nulls = texts.nulls();
        long base = (dictionaries << Integer.SIZE) + (greatest ? 0 : Integer.MAX_VALUE);
        int sign = greatest ? 1 : -1;
        int listed = 0;
        for (int row = 0; row < count; row++) {
            long score = base + sign * (long) codes[row];
            if (score > records[groups[row]] && (nulls == null || !nulls[row])) {
                records[groups[row]] = score;
                rows[listed++] = row;
            }
        }
        // Only a group's last record can win.
        int kept = 0;
        for (int i = 0; i < listed; i++) {
            int row = rows[i];
            rows[kept] = row;
            kept += base + sign * (long) codes[row] == records[groups[row]] ? 1 : 0;
        }
        return kept;
    }

    private static int touch(TextVector texts, int[] rows, int count, Scratchpad scratchpad) {
        int[] codes = scratchpad.ints(count);
        for (int i = 0; i < count; i++) {
            codes[i] = texts.codes()[rows[i]];
        }
        return texts.dictionary().touch(codes, 0, count);
    }

    /** Leaves out a row if the last with its code had its group too. */
    private static int listFirsts(int[] groups, int count, TextVector texts, int[] rows, Scratchpad scratchpad) {
        int[] codes = texts.codes();
        int[] lastGroups = scratchpad.ints(texts.dictionary().size());
        Arrays.fill(lastGroups, 0, texts.dictionary().size(), -1);
        int listed = 0;
        for (int row = 0; row < count; row++) {
            rows[listed] = row;
            listed += lastGroups[codes[row]] == groups[row] ? 0 : 1;
            lastGroups[codes[row]] = groups[row];
        }
        return listed;
    }

    private int dropLosers(int[] groups, TextVector texts, int[] rows, int count) {
        int[] codes = texts.codes();
        byte[] bytes = texts.dictionary().bytes();
        int[] offsets = texts.dictionary().offsets();
        Object[] bestKeys = best[best.length - 1];
        int sign = greatest
                ? 1
                : -1; // Addresses on the web do, and their ranks then decide nothing. Either answer is safe.
        boolean startAlike = count > 1
                && rank(bytes, offsets, codes[rows[0]]) == ranks[groups[rows[0]]]
                && rank(bytes, offsets, codes[rows[count - 1]]) == ranks[groups[rows[count - 1]]];
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int order = startAlike ? 0 : Long.compareUnsigned(rank(bytes, offsets, codes[row]), ranks[groups[row]]);
            if (order == 0 && bestKeys[groups[row]] instanceof byte[] held) {
                order = sign * compare(texts, row, held);
            }
            if (order >= 0) {
                rows[kept++] = row;
            }
        }
        return kept;
    }

    /** Unsigned, it is never less for a better text. */
    private long rank(byte[] bytes, int[] offsets, int code) {
        long head = ShortStrings.head(bytes, offsets[code], offsets[code + 1]);
        return greatest ? head : ~head;
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        add(groups, count, states);
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        List<Vector> columns = new ArrayList<>();
        for (int argument = 0; argument < best.length; argument++) {
            columns.add(column(argument, groups, count));
        }
        return columns;
    }

    @Override
    public Vector finish(int[] groups, int count) {
        return column(0, groups, count);
    }

    @Override
    public Vector compared(int[] groups, int count) {
        return column(best.length - 1, groups, count);
    }

    @Override
    public long retainedBytes() {
        long slots = ranks.length + bestCodes.length + (long) best.length * best[0].length;
        for (Object[] orders : bestOrders) {
            slots += orders.length;
        }
        return heldBytes + 8 * slots;
    }

    /** Most rows lose by their key alone, and most keys are times or integers, which a tight loop can pass over. */
    private int nextContender(Vector keys, Object[] bestKeys, int[] groups, int from, int count) {
        int row = from;
        if (keys instanceof LongVector longs) {
            long[] values = longs.values();
            while (row < count
                    && bestKeys[groups[row]] instanceof Long held
                    && (greatest ? values[row] < held : values[row] > held)) {
                row++;
            }
        }
        return row;
    }

    private boolean wins(Vector[] columns, int row, int group) {
        if (columns[0].isNull(row) || columns[columns.length - 1].isNull(row)) {
            return false;
        }
        if (best[0][group] == null) {
            return true;
        }
        int order = 0;
        for (int argument = columns.length - 1; order == 0 && argument >= 0; argument--) {
            Object held = best[argument][group];
            if (columns[argument].isNull(row) != (held == null)) {
                return held == null;
            }
            order = held == null ? 0 : compare(columns[argument], row, held);
            if (order != 0 && bestOrders[argument].length > 0) {
                int byKeys = Values.compare(keyOf(argument, columns[argument].get(row)), bestOrder(argument, group));
                order = byKeys == 0 ? order : byKeys;
            }
        }
        return greatest ? order > 0 : order < 0;
    }

    /** Packed intervals sort as they should. */
    private boolean tiesByKey(int argument) {
        Type type = types.get(argument);
        return argument < types.size() - 1
                && type.layout() == Type.Layout.TEXT
                && type.key() instanceof OrderedKey.Derived;
    }

    private Object keyOf(int argument, Object value) {
        Cancellation.check();
        return ((OrderedKey.Derived) types.get(argument).key()).function().apply(value);
    }

    /** It is kept, since one large value may tie with many rows. */
    private Object bestOrder(int argument, int group) {
        if (bestOrders[argument][group] == null) {
            Object key = keyOf(argument, new String((byte[]) best[argument][group], StandardCharsets.UTF_8));
            bestOrders[argument][group] = key;
            heldBytes += bytesOfKey(key);
        }
        return bestOrders[argument][group];
    }

    private static long bytesOfKey(Object key) {
        return key instanceof String text ? 2L * (OBJECT_BYTES + text.length()) : OBJECT_BYTES;
    }

    private static int compare(Vector column, int row, Object held) {
        if (column instanceof TextVector text) {
            return compare(text, row, (byte[]) held);
        }
        // The two zeros must differ here, or the order of arrival would choose between them.
        return held instanceof Double number
                ? Double.compare((Double) column.get(row), number)
                : Values.compare(column.get(row), held);
    }

    private static int compare(TextVector text, int row, byte[] held) {
        int[] offsets = text.dictionary().offsets();
        int code = text.codes()[row];
        return ShortStrings.compare(text.dictionary().bytes(), offsets[code], offsets[code + 1], held, 0, held.length);
    }

    private static Object copy(Vector[] columns, int argument, int row, Map<Entry, byte[]> copies) {
        if (!(columns[argument] instanceof TextVector text) || text.isNull(row)) {
            return columns[argument].get(row);
        }
        int code = text.codes()[row];
        return text.dictionary().length(code) < LEAST_SHARED_BYTES
                ? copy(text.dictionary(), code)
                : copies.computeIfAbsent(new Entry(argument, code), _ -> {
                    Cancellation.check();
                    return copy(text.dictionary(), code);
                });
    }

    private static byte[] copy(Dictionary texts, int code) {
        return Arrays.copyOfRange(texts.bytes(), texts.offsets()[code], texts.offsets()[code + 1]);
    }

    private void keep(int argument, int group, Object value) {
        heldBytes += bytes(value, 1) - bytes(best[argument][group], -1);
        best[argument][group] = value;
        if (bestOrders[argument].length > 0 && bestOrders[argument][group] != null) {
            heldBytes -= bytesOfKey(bestOrders[argument][group]);
            bestOrders[argument][group] = null;
        }
    }

    /** What it takes or frees for one group more, or one fewer, to keep the value. */
    private long bytes(Object value, int change) {
        if (value instanceof byte[] text && text.length >= LEAST_SHARED_BYTES) {
            Integer after = keepers.merge(text, change, (before, _) -> before + change == 0 ? null : before + change);
            boolean isFirstOrLast = after == null || change > 0 && after == 1;
            return isFirstOrLast ? 3 * OBJECT_BYTES + text.length : 0;
        }
        return value == null ? 0 : OBJECT_BYTES + (value instanceof byte[] text ? text.length : 0);
    }

    private Vector column(int argument, int[] groups, int count) {
        VectorBuilder builder = new VectorBuilder(types.get(argument));
        Map<byte[], Integer> added = new IdentityHashMap<>();
        int[] positions = new int[count];
        for (int i = 0; i < count; i++) {
            Object value = best[argument][groups[i]];
            positions[i] = builder.size();
            if (!(value instanceof byte[] text)) {
                builder.add(value);
            } else if (text.length >= LEAST_SHARED_BYTES
                    && added.putIfAbsent(text, builder.size()) instanceof Integer at) {
                positions[i] = at;
            } else {
                builder.addText(text, 0, text.length);
            }
        }
        return builder.size() == count ? builder.build() : builder.build().gather(positions, count);
    }
}
