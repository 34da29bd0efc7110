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

    private static final int CACHED_STRINGS = 4096;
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

    private boolean matches(int group, Dictionary dictionary, int code) {
        int[] starts = dictionary.offsets();
        return Arrays.equals(
                bytes, offsets[group], offsets[group + 1], dictionary.bytes(), starts[code], starts[code + 1]);
    }

    /** Reads both ends of each candidate in a loop so short that the cache misses overlap. */
    private int prefetch(int[] candidates, int count) {
        int touched = 0;
        int last = bytes.length - 1;
        for (int i = 0; last >= 0 && i < count; i++) {
            int group = Math.max(0, candidates[i]);
            touched += bytes[Math.min(offsets[group], last)] + bytes[Math.min(offsets[group + 1], last)];
        }
        return touched;
    }

    private int search(Dictionary dictionary, int code, int tag, boolean inserting) {
        int slot = index.first(tag);
        for (int group; (group = index.group(slot)) != ABSENT; slot = index.next(slot, tag)) {
            if (matches(group, dictionary, code)) {
                return group;
            }
        }
        if (!inserting) {
            return ABSENT;
        }
        index.put(slot, tag, size);
        return append(dictionary.bytes(), dictionary.offsets()[code], dictionary.length(code));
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
        private final Scratch scratch = new Scratch();
        private Dictionary dictionary;
        private long rowsOfDictionary;
        private int sizeWhenStarted;
        private boolean remembering;
        private int[] groupOfCode = Room.NO_INTS;
        private int[] unknownRows = Room.NO_INTS;
        private int[] candidates = Room.NO_INTS;

        /** Never read: storing it stops the compiler from dropping the loads. */
        private int prefetched;

        Translator(boolean inserting) {
            this.inserting = inserting;
        }

        @Override
        public void find(List<Vector> keys, int count, int[] groups) {
            TextVector text = (TextVector) keys.getFirst();
            follow(text.dictionary(), count);
            if (!remembering) {
                Arrays.fill(groups, 0, count, UNKNOWN);
            } else if (translate(text.codes(), count, groups) && text.nulls() == null) {
                return;
            }
            resolve(text, listUnknown(text, count, groups), groups);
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

        /** Gives NULLs their group if it exists, and lists the rows that still have none. */
        private int listUnknown(TextVector text, int count, int[] groups) {
            boolean[] nulls = text.nulls();
            if (nulls != null) {
                int ofNull = nullGroup == ABSENT && inserting ? UNKNOWN : nullGroup;
                for (int row = 0; row < count; row++) {
                    groups[row] = nulls[row] ? ofNull : groups[row];
                }
            }
            int[] rows = unknownRows = Room.ensure(unknownRows, count);
            int listed = 0;
            for (int row = 0; row < count; row++) {
                rows[listed] = row;
                listed += (groups[row] + 1) >>> 31;
            }
            return listed;
        }

        private void resolve(TextVector text, int unknown, int[] groups) {
            // A dictionary as large as the batch has few repeats, and means a table that may not be in cache.
            boolean probed = dictionary.size() >= unknown && size > CACHED_STRINGS;
            if (probed) {
                probe(text.codes(), unknown);
            }
            for (int i = 0; i < unknown; i++) {
                int row = unknownRows[i];
                int code = text.codes()[row];
                if (text.isNull(row)) {
                    groups[row] = groupOfNull();
                    continue;
                }
                int group = remembering ? groupOfCode[code] : UNKNOWN;
                if (group == UNKNOWN) {
                    group = probed && candidates[i] != ABSENT && matches(candidates[i], dictionary, code)
                            ? candidates[i]
                            : search(dictionary, code, probed ? scratch.tags[i] : tag(code), inserting);
                    if (remembering) {
                        groupOfCode[code] = group;
                    }
                }
                groups[row] = group;
            }
        }

        private void probe(int[] codes, int unknown) {
            scratch.ensure(unknown);
            candidates = Room.ensure(candidates, unknown);
            for (int i = 0; i < unknown; i++) {
                scratch.tags[i] = tag(codes[unknownRows[i]]);
            }
            index.firstCandidates(unknown, candidates, scratch);
            prefetched = prefetch(candidates, unknown);
        }

        private int tag(int code) {
            return Tags.of(
                    dictionary.bytes(), dictionary.offsets()[code], dictionary.offsets()[code + 1]);
        }

        private int groupOfNull() {
            if (nullGroup == ABSENT && inserting) {
                nullGroup = append(Room.NO_BYTES, 0, 0);
            }
            return nullGroup;
        }
    }
}
