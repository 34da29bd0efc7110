package dev.tideline.operators.key;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.ShortStrings;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.Crew;
import dev.tideline.operators.state.Room;
import dev.tideline.operators.state.SizeHint;
import java.util.Arrays;
import java.util.List;

/** One text key. A string is hashed once for each dictionary that holds it, not once for each row. */
public final class TextKeys implements GroupHashTable {
    /** Clearing a translation must not cost much more than the rows that will use it. */
    private static final int ENTRIES_PER_ROW = 32;

    /** With so many rows for each entry, looking all entries up costs less than listing the rows that need it. */
    private static final int ROWS_PER_ENTRY_AT_ONCE = 16;

    private static final int ENTRIES_AT_ONCE = 512;
    private static final int CACHED_STRINGS = 4096;
    private static final int SIFTED_STRINGS = 1 << 15;
    private static final int HASHES_PER_CHORE = 1 << 14;

    private static final int UNKNOWN = -2;

    private final Translator inserter = new Translator(true);
    private final SizeHint hint;
    private final SizeHint hintOfBytes;
    private TagIndex index;
    private byte[] bytes;
    private int[] offsets;
    private int size;
    private int nullGroup = ABSENT;
    private Dictionary shared;

    public TextKeys() {
        this(SizeHint.NONE);
    }

    TextKeys(SizeHint hint) {
        this.hint = hint;
        hintOfBytes = hint.part(0);
        index = TagIndex.toGrowTo(hint.entries());
        bytes = Room.ensure(Room.NO_BYTES, hintOfBytes.bytes());
        offsets = new int[hint.entries() + 1];
        hint.note(0);
        hintOfBytes.note(0);
        shared = new Dictionary(bytes, offsets, 0);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public void insert(List<Vector> keys, int count, int[] groups) {
        inserter.find(keys, count, groups);
        if (shared.size() != size) {
            hint.note(size);
            hintOfBytes.note(offsets[size]);
            // Safe to hand out, because later strings go after these or into new arrays.
            shared = new Dictionary(bytes, offsets, size);
        }
    }

    /** Where strings share entries, or may be NULL, translating the codes does better. */
    @Override
    public void insertAll(List<Vector> keys, int count, int[] groups, Crew crew) {
        TextVector text = (TextVector) keys.getFirst();
        Dictionary strings = text.dictionary();
        int[] codes = text.codes();
        if (text.nulls() != null || strings.size() < count / 2) {
            new Translator(true).find(keys, count, groups);
            shared = new Dictionary(bytes, offsets, size);
            return;
        }
        int[] tags = new int[count];
        crew.runAll(Math.ceilDiv(count, HASHES_PER_CHORE), chore -> {
            for (int row = chore * HASHES_PER_CHORE; row < Math.min(count, (chore + 1) * HASHES_PER_CHORE); row++) {
                tags[row] = tagOf(strings.hash(codes[row]));
            }
        });
        BulkNumbering numbering = BulkNumbering.of(
                tags, count, (row, other) -> strings.compare(codes[row], strings, codes[other]) == 0, groups, crew);
        int[] firstCodes = numbering.firstRows();
        size = numbering.groups();
        for (int group = 0; group < size; group++) {
            firstCodes[group] = codes[firstCodes[group]];
        }
        index = numbering.index();
        shared = strings.gather(firstCodes, size);
        bytes = shared.bytes();
        offsets = shared.offsets();
    }

    /** A row's place in a shuffle or a partition comes of mixing the hash again, so it says nothing of these bits. */
    private static int tagOf(long hash) {
        return (int) (hash >>> Integer.SIZE);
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
        return TextVector.oneForEachRow(shared.gather(groups, count), nulls(groups, count));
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
        int length = dictionary.length(code);
        return offsets[group + 1] - offsets[group] == length
                && ShortStrings.equal(
                        bytes, offsets[group], dictionary.bytes(), dictionary.offsets()[code], length);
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
        ShortStrings.append(source, from, bytes, end, length);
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
        private long sought;
        private long found;
        private boolean remembering;
        private boolean looksAhead;
        private int[] groupOfCode = Room.NO_INTS;
        private int[] unknownRows = Room.NO_INTS;
        private int[] candidates = Room.NO_INTS;
        private int[] repeatRows = Room.NO_INTS;

        /** Never read: storing it stops the compiler from dropping the loads. */
        private int prefetched;

        Translator(boolean inserting) {
            this.inserting = inserting;
        }

        @Override
        public void find(List<Vector> keys, int count, int[] groups) {
            TextVector text = (TextVector) keys.getFirst();
            follow(text, count);
            if (!remembering) {
                Arrays.fill(groups, 0, count, UNKNOWN);
            } else if (translate(text.codes(), count, groups) && text.nulls() == null) {
                return;
            }
            resolve(text, listUnknown(text, count, groups), groups);
        }

        private void follow(TextVector text, int count) {
            Dictionary latest = text.dictionary();
            boolean absencesAreStale = !inserting && sizeWhenStarted != size;
            if (latest != dictionary || absencesAreStale) {
                // A scan's next dictionary is likely to be used as the last was.
                looksAhead = remembering
                        && rowsOfDictionary >= dictionary.size()
                        && latest.size() <= 2L * dictionary.size()
                        && size - sizeWhenStarted <= dictionary.size() / 4;
                dictionary = latest;
                sizeWhenStarted = size;
                rowsOfDictionary = 0;
                remembering = false;
            }
            rowsOfDictionary += count;
            if (!remembering && rowsOfDictionary * ENTRIES_PER_ROW >= latest.size() && !rise(text.codes(), count)) {
                groupOfCode = Room.ensure(groupOfCode, latest.size());
                Arrays.fill(groupOfCode, 0, latest.size(), UNKNOWN);
                remembering = true;
                if (looksAhead || size > 0 && count >= ROWS_PER_ENTRY_AT_ONCE * (long) latest.size()) {
                    translateAll(latest);
                }
            }
        }

        /** Looks every entry up, in the order in which they lie. It inserts none, since no row may have it. */
        private void translateAll(Dictionary latest) {
            Translator looker = new Translator(false);
            int[] groups = new int[Math.min(ENTRIES_AT_ONCE, latest.size())];
            int[] codes = new int[groups.length];
            for (int from = 0; from < latest.size(); from += groups.length) {
                int count = Math.min(groups.length, latest.size() - from);
                for (int i = 0; i < count; i++) {
                    codes[i] = from + i;
                }
                looker.find(List.of(new TextVector(codes, latest, null, count)), count, groups);
                for (int i = 0; i < count; i++) {
                    groupOfCode[from + i] = inserting && groups[i] == ABSENT ? UNKNOWN : groups[i];
                }
            }
        }

        /** Codes that only rise are those of strings laid out row after row, which no later row will ask for again. */
        private static boolean rise(int[] codes, int count) {
            int row = 1;
            while (row < count && codes[row] > codes[row - 1]) {
                row++;
            }
            return row == count;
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

        /** Each unknown string is looked up once, and all of them together, so that their cache misses overlap. */
        private void resolve(TextVector text, int unknown, int[] groups) {
            int[] codes = text.codes();
            int firsts = remembering ? moveRepeatsAside(text, unknown) : unknown;
            scratch.ensure(firsts);
            tag(codes, firsts);
            candidates = Room.ensure(candidates, firsts);
            int repeats = unknown - firsts;
            boolean mostlyAbsent = !inserting && size > SIFTED_STRINGS && found < sought / 2 && text.nulls() == null;
            sought += firsts;
            firsts = mostlyAbsent ? dropAbsent(firsts, groups) : firsts;
            index.firstCandidates(firsts, candidates, scratch);
            prefetched = size > CACHED_STRINGS ? prefetch(candidates, firsts) : 0;
            prefetched += dictionary.size() > CACHED_STRINGS ? touchCompared(codes, firsts) : 0;
            for (int i = 0; i < firsts; i++) {
                int row = unknownRows[i];
                if (text.isNull(row)) {
                    groups[row] = groupOfNull();
                    continue;
                }
                int group = candidates[i];
                if (group == ABSENT ? inserting : !matches(group, dictionary, codes[row])) {
                    group = search(dictionary, codes[row], scratch.tags[i], inserting);
                }
                groups[row] = group;
                found += ~group >>> 31;
                if (remembering) {
                    groupOfCode[codes[row]] = group;
                }
            }
            for (int i = 0; i < repeats; i++) {
                groups[repeatRows[i]] = groupOfCode[codes[repeatRows[i]]];
            }
        }

        /** Only the strings that will be compared or copied are read at all. */
        private int touchCompared(int[] codes, int count) {
            int[] compared = scratch.rows;
            int listed = 0;
            for (int i = 0; i < count; i++) {
                compared[listed] = codes[unknownRows[i]];
                listed += inserting ? 1 : ~candidates[i] >>> 31;
            }
            return dictionary.touch(compared, 0, listed);
        }

        /** Settles the rows that the sieve rejects, whose codes are already marked absent. Returns how many are left. */
        private int dropAbsent(int count, int[] groups) {
            for (int i = 0; i < count; i++) {
                groups[unknownRows[i]] = ABSENT;
            }
            int kept = index.sieve().sift(scratch.tags, count, scratch.rows);
            for (int i = 0; i < kept; i++) {
                unknownRows[i] = unknownRows[scratch.rows[i]];
            }
            return kept;
        }

        /** Leaves among the unknown rows only the first of each code, and NULLs. Returns how many those are. */
        private int moveRepeatsAside(TextVector text, int unknown) {
            int[] repeats = repeatRows = Room.ensure(repeatRows, unknown);
            int firsts = 0;
            for (int i = 0; i < unknown; i++) {
                int row = unknownRows[i];
                int code = text.codes()[row];
                repeats[i - firsts] = row;
                unknownRows[firsts] = row;
                if (text.isNull(row)) {
                    firsts++;
                } else {
                    firsts += groupOfCode[code] == UNKNOWN ? 1 : 0;
                    groupOfCode[code] = ABSENT;
                }
            }
            return firsts;
        }

        private void tag(int[] codes, int count) {
            int[] tags = scratch.tags;
            for (int i = 0; i < count; i++) {
                tags[i] = codes[unknownRows[i]];
            }
            try (Scratchpad scratchpad = Scratchpad.open()) {
                long[] hashes = scratchpad.longs(count);
                dictionary.hash(tags, count, hashes);
                for (int i = 0; i < count; i++) {
                    tags[i] = tagOf(hashes[i]);
                }
            }
        }

        private int groupOfNull() {
            if (nullGroup == ABSENT && inserting) {
                nullGroup = append(Room.NO_BYTES, 0, 0);
            }
            return nullGroup;
        }
    }
}
