package dev.tideline.operators.key;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Room;
import java.util.Arrays;
import java.util.List;

/** One text key. A string is hashed once for each dictionary that holds it, not once for each row. */
public final class TextKeys implements KeyTable {
    /** Clearing a translation must not cost much more than the rows that will use it. */
    private static final int ENTRIES_PER_ROW = 32;

    private static final int UNKNOWN = -2;

    private final TagIndex index = new TagIndex(0);
    private final Translator inserter = new Translator(true);
    private byte[] bytes = Room.NO_BYTES;
    private int[] offsets = {0};
    private int size;
    private int nullGroup = ABSENT;
    private Dictionary shared = new Dictionary(bytes, offsets, 0);

    @Override
    public int size() {
        return size;
    }

    @Override
    public void insert(List<Vector> keys, int count, int[] groups) {
        inserter.find(keys, count, groups);
        if (shared.size() != size) {
            // Safe to hand out, because later strings go after these or into new arrays.
            shared = new Dictionary(bytes, offsets, size);
        }
    }

    @Override
    public Finder finder() {
        return new Translator(false);
    }

    @Override
    public TextVector key(int column, int[] groups, int count) {
        if (size <= count) {
            return sharingDictionary(Arrays.copyOf(groups, count), count);
        }
        int[] starts = new int[count + 1];
        for (int i = 0; i < count; i++) {
            starts[i + 1] = Math.addExact(starts[i], shared.length(groups[i]));
        }
        byte[] copied = new byte[starts[count]];
        for (int i = 0; i < count; i++) {
            System.arraycopy(bytes, offsets[groups[i]], copied, starts[i], starts[i + 1] - starts[i]);
        }
        return new TextVector(
                Room.sequence(0, count), new Dictionary(copied, starts, count), nulls(groups, count), count);
    }

    /** The groups' strings, over one dictionary that changes only when a key is added. Keeps {@code groups}. */
    public TextVector sharingDictionary(int[] groups, int count) {
        return new TextVector(groups, shared, nulls(groups, count), count);
    }

    @Override
    public int columns() {
        return 1;
    }

    @Override
    public long retainedBytes() {
        return index.retainedBytes() + bytes.length + 4L * offsets.length + 4L * inserter.groupOfCode.length;
    }

    private boolean[] nulls(int[] groups, int count) {
        if (nullGroup == ABSENT) {
            return null;
        }
        boolean[] nulls = new boolean[count];
        for (int i = 0; i < count; i++) {
            nulls[i] = groups[i] == nullGroup;
        }
        return nulls;
    }

    private int lookUp(Dictionary dictionary, int code, boolean inserting) {
        byte[] source = dictionary.bytes();
        int from = dictionary.offsets()[code];
        int to = dictionary.offsets()[code + 1];
        int tag = Tags.of(source, from, to);
        int slot = index.first(tag);
        for (int group; (group = index.group(slot)) != ABSENT; slot = index.next(slot, tag)) {
            if (Arrays.equals(bytes, offsets[group], offsets[group + 1], source, from, to)) {
                return group;
            }
        }
        if (!inserting) {
            return ABSENT;
        }
        index.put(slot, tag, size);
        return append(source, from, to - from);
    }

    private int append(byte[] source, int from, int length) {
        int end = offsets[size];
        bytes = Room.ensure(bytes, (long) end + length);
        offsets = Room.ensure(offsets, size + 2);
        System.arraycopy(source, from, bytes, end, length);
        offsets[size + 1] = end + length;
        return size++;
    }

    /** Remembers the group of each code of the latest dictionary. */
    private final class Translator implements Finder {
        private final boolean inserting;
        private Dictionary dictionary;
        private long rowsOfDictionary;
        private int sizeWhenStarted;
        private boolean remembering;
        private int[] groupOfCode = Room.NO_INTS;

        Translator(boolean inserting) {
            this.inserting = inserting;
        }

        @Override
        public void find(List<Vector> keys, int count, int[] groups) {
            TextVector text = (TextVector) keys.getFirst();
            follow(text.dictionary(), count);
            if (remembering && text.nulls() == null) {
                if (!translate(text.codes(), count, groups)) {
                    resolveUnknown(text.codes(), count, groups);
                }
                return;
            }
            for (int row = 0; row < count; row++) {
                groups[row] = text.isNull(row) ? groupOfNull() : groupOf(text.codes()[row]);
            }
        }

        private void follow(Dictionary latest, int count) {
            boolean absencesAreStale = !inserting && sizeWhenStarted != size;
            if (latest != dictionary || absencesAreStale) {
                dictionary = latest;
                sizeWhenStarted = size;
                rowsOfDictionary = 0;
                remembering = false;
            }
            rowsOfDictionary += count;
            if (!remembering && rowsOfDictionary * ENTRIES_PER_ROW >= latest.size()) {
                groupOfCode = Room.ensure(groupOfCode, latest.size());
                Arrays.fill(groupOfCode, 0, latest.size(), UNKNOWN);
                remembering = true;
            }
        }

        /** Returns whether every code was known. */
        private boolean translate(int[] codes, int count, int[] groups) {
            int[] groupOfCode = this.groupOfCode;
            int signs = 0;
            for (int row = 0; row < count; row++) {
                int group = groupOfCode[codes[row]];
                groups[row] = group;
                signs |= group + 1;
            }
            return signs >= 0;
        }

        private void resolveUnknown(int[] codes, int count, int[] groups) {
            for (int row = 0; row < count; row++) {
                if (groups[row] == UNKNOWN) {
                    groups[row] = groupOf(codes[row]);
                }
            }
        }

        private int groupOf(int code) {
            if (!remembering) {
                return lookUp(dictionary, code, inserting);
            }
            if (groupOfCode[code] == UNKNOWN) {
                groupOfCode[code] = lookUp(dictionary, code, inserting);
            }
            return groupOfCode[code];
        }

        private int groupOfNull() {
            if (nullGroup == ABSENT && inserting) {
                nullGroup = append(Room.NO_BYTES, 0, 0);
            }
            return nullGroup;
        }
    }
}
