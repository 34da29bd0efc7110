package dev.tideline.columns.table;

import dev.tideline.columns.Droppable;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.UnknownTagException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The records of some neighbouring segments of one partition, packed column by column into one array. Immutable, so
 * snapshots share it, and the same bytes serve in memory, on disk and on the wire. It can grow by sections at its end,
 * which a build that does not know them refuses.
 */
public final class SegmentPage {
    public static final int MOST_SEGMENTS = 128;

    /** A smaller page is summarised when asked, since its summaries would outweigh it. */
    static final int FEWEST_TO_SUMMARISE = 24;

    private static final int MASKS_SECTION = 77;

    /** A segment, and its place in the order in which the table's rows arrived. */
    record Placed(long place, Segment segment) {}

    /** A summary is null until it is wanted. */
    private record Unpacked(List<Placed> entries, Summary[] summaries) {}

    private final byte[] packed;
    private final int partition;
    private final int size;
    private final int columns;

    /** Null unless it is small. Every query wants them of hundreds of such pages. */
    private final int[] keptRowCounts;

    private final long rows;
    private final long deletedRows;
    private final long bytes;

    /** Where the section of masks begins. Only a page that has any has it. */
    private final int masksAt;

    private final long maskedSinceMillis;
    private final long lowestId;
    private final long highestId;
    private final List<Integer> holders;
    private final boolean together;
    private final Summary[] summaries;
    private final ZoneMaps[] marks;
    private volatile long digest;
    private volatile long plainBytes;

    /** A small page as queries last unpacked it. A table has many, and each query would unpack them all again. */
    private final Droppable<Unpacked> kept = new Droppable<>();

    private SegmentPage(byte[] packed) {
        this.packed = packed;
        WireReader in = new WireReader(packed);
        partition = in.readBelow(Integer.MAX_VALUE);
        size = in.readBelow(MOST_SEGMENTS + 1);
        columns = in.readCount();
        if (size == 0) {
            throw new MalformedException("A page has no segments");
        }
        int[] rowCounts = in.readInts(size);
        keptRowCounts = isSmall() ? rowCounts : null;
        for (int section = 0; section <= columns; section++) {
            in.skip(in.readCount());
        }
        masksAt = packed.length - in.remaining();
        boolean hasMasks = in.remaining() > 0 && in.readUnsigned() == MASKS_SECTION;
        if (hasMasks) {
            in.skip(in.readCount());
        }
        if (hasMasks ? in.remaining() > 0 : masksAt < packed.length) {
            throw new UnknownTagException("the last section of a page of segments");
        }
        long allRows = 0;
        long allDeleted = 0;
        long earliestMask = Long.MAX_VALUE;
        long allBytes = 0;
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
        IntStream.Builder nodes = IntStream.builder();
        List<Integer> replicas = null;
        int fewestReplicas = Integer.MAX_VALUE;
        for (Segment segment : segments()) {
            allRows += segment.rows();
            allDeleted += segment.deleted().count();
            earliestMask =
                    Math.min(earliestMask, segment.mask().map(Mask::sinceMillis).orElse(Long.MAX_VALUE));
            allBytes += segment.bytes();
            lowest = Math.min(lowest, segment.id());
            highest = Math.max(highest, segment.id());
            if (segment.replicas() != replicas) {
                replicas = segment.replicas();
                replicas.forEach(nodes::add);
                fewestReplicas = Math.min(fewestReplicas, replicas.size());
            }
        }
        rows = allRows;
        deletedRows = allDeleted;
        maskedSinceMillis = earliestMask;
        bytes = allBytes;
        lowestId = lowest;
        highestId = highest;
        holders = nodes.build().sorted().distinct().boxed().toList();
        together = fewestReplicas == holders.size();
        summaries = isSmall() ? null : new Summary[columns];
        marks = summaries == null ? null : new ZoneMaps[columns];
        if (summaries != null) {
            Arrays.setAll(summaries, column -> Summary.of(column(column)));
        }
    }

    /** The same segments with more columns. */
    private SegmentPage(SegmentPage narrow, byte[] packed, int columns) {
        this.packed = packed;
        this.columns = columns;
        partition = narrow.partition;
        size = narrow.size;
        keptRowCounts = narrow.keptRowCounts;
        rows = narrow.rows;
        deletedRows = narrow.deletedRows;
        bytes = narrow.bytes;
        masksAt = packed.length - narrow.maskBytes();
        maskedSinceMillis = narrow.maskedSinceMillis;
        lowestId = narrow.lowestId;
        highestId = narrow.highestId;
        holders = narrow.holders;
        together = narrow.together;
        summaries = isSmall() ? null : Arrays.copyOf(narrow.summaries, columns);
        marks = summaries == null ? null : new ZoneMaps[columns];
        for (int column = narrow.columns; summaries != null && column < columns; column++) {
            summaries[column] = Summary.of(column(column));
        }
    }

    /** The same segments with other masks. */
    private SegmentPage(SegmentPage old, byte[] packed, long deletedRows, long maskedSinceMillis) {
        this.packed = packed;
        this.deletedRows = deletedRows;
        this.maskedSinceMillis = maskedSinceMillis;
        partition = old.partition;
        size = old.size;
        keptRowCounts = old.keptRowCounts;
        columns = old.columns;
        rows = old.rows;
        bytes = old.bytes;
        masksAt = old.masksAt;
        lowestId = old.lowestId;
        highestId = old.highestId;
        holders = old.holders;
        together = old.together;
        summaries = old.summaries;
        marks = old.copyOfMarks();
        plainBytes = old.plainBytes;
    }

    /** With larger masks for those of these segments that it has; itself if it has none. All other bytes are only copied. */
    SegmentPage withMasks(Map<Long, Mask> grown) {
        WireReader identities = afterHeader();
        identities.readInts(size);
        identities.readCount();
        WireReader old = masksSection();
        WireWriter masks = new WireWriter();
        long deleted = deletedRows;
        long since = maskedSinceMillis;
        long id = 0;
        for (int index = 0; index < size; index++) {
            id = nextId(identities, id);
            int length = maskBytes() == 0 ? 0 : old.readCount();
            int from = packed.length - old.remaining();
            old.skip(length);
            long oldSince = maskBytes() == 0 ? 0 : old.readSigned();
            Mask mask = grown.get(id);
            if (mask == null) {
                masks.writeUnsigned(length);
                masks.writeBytes(packed, from, length);
                masks.writeSigned(oldSince);
            } else {
                masks.writeSizedBytes(mask.rows().encoded());
                masks.writeSigned(mask.sinceMillis());
                deleted += mask.rows().count() - RowSet.countIn(packed, from, from + length);
                since = Math.min(since, mask.sinceMillis());
            }
        }
        if (deleted == deletedRows) {
            return this;
        }
        WireWriter out = new WireWriter();
        out.writeBytes(packed, 0, masksAt);
        out.writeUnsigned(MASKS_SECTION);
        out.writeSizedBytes(masks.toBytes());
        return new SegmentPage(this, out.toBytes(), deleted, since);
    }

    /** Passes over one segment's part of {@link #packIdentities}. */
    private static long nextId(WireReader in, long before) {
        in.readSigned();
        long id = before + in.readSigned();
        in.readFixed();
        in.readSigned();
        for (int replicas = in.readBoolean() ? in.readCount() : 0; replicas > 0; replicas--) {
            in.readSigned();
        }
        return id;
    }

    private WireReader masksSection() {
        WireReader in = new WireReader(packed);
        in.skip(masksAt);
        if (maskBytes() > 0) {
            in.readUnsigned();
            in.readCount();
        }
        return in;
    }

    private synchronized ZoneMaps[] copyOfMarks() {
        return marks == null ? null : marks.clone();
    }

    /** With the columns that its table has gained. Commits wait for this, so the others' bytes are only copied. */
    SegmentPage completed(Table table) {
        int[] rowCounts = afterHeader().readInts(size);
        int headerBytes = packed.length - afterHeader().remaining();
        WireWriter out = new WireWriter();
        out.writeUnsigned(partition);
        out.writeUnsigned(size);
        out.writeUnsigned(table.columns().size());
        out.writeBytes(packed, headerBytes, masksAt - headerBytes);
        List<List<ColumnStatistics>> gained = new ArrayList<>();
        for (int column = columns; column < table.columns().size(); column++) {
            gained.add(OlderRows.statistics(
                    table,
                    column,
                    rowCounts,
                    earlier -> earlier < columns ? List.of(column(earlier)) : gained.get(earlier - columns)));
            out.writeSizedBytes(StatisticsFormat.pack(gained.getLast(), rowCounts));
        }
        out.writeBytes(packed, masksAt, maskBytes());
        return gained.isEmpty()
                ? this
                : new SegmentPage(this, out.toBytes(), table.columns().size());
    }

    /** Keeps the array, which must not change afterwards. */
    public static SegmentPage decode(byte[] encoded) {
        return new SegmentPage(encoded);
    }

    static SegmentPage of(List<Placed> entries) {
        List<Segment> segments = entries.stream().map(Placed::segment).toList();
        int columns = segments.getFirst().statistics().size();
        WireWriter out = new WireWriter();
        out.writeUnsigned(segments.getFirst().partition());
        out.writeUnsigned(segments.size());
        out.writeUnsigned(columns);
        int[] rowCounts = segments.stream().mapToInt(Segment::rows).toArray();
        out.writeInts(rowCounts, segments.size());
        out.writeSizedBytes(packIdentities(entries));
        for (int column = 0; column < columns; column++) {
            List<ColumnStatistics> all = new ArrayList<>(segments.size());
            for (Segment segment : segments) {
                all.add(segment.statistics().get(column));
            }
            out.writeSizedBytes(StatisticsFormat.pack(all, rowCounts));
        }
        if (segments.stream().anyMatch(segment -> segment.mask().isPresent())) {
            out.writeUnsigned(MASKS_SECTION);
            out.writeSizedBytes(packMasks(segments));
        }
        return new SegmentPage(out.toBytes());
    }

    /** Not a copy. */
    public byte[] encoded() {
        return packed;
    }

    /** Equal for equal pages on any node, and almost never for others. */
    public long digest() {
        long hash = digest;
        if (hash == 0) {
            WireReader in = new WireReader(packed);
            for (hash = packed.length; in.remaining() > 0; ) {
                hash = RowHash.mix(hash + (in.remaining() >= Long.BYTES ? in.readFixed() : in.readByte()) + 1);
            }
            digest = hash;
        }
        return hash;
    }

    public int partition() {
        return partition;
    }

    public boolean isFresh() {
        return partition == Segment.FRESH;
    }

    public int size() {
        return size;
    }

    /** As written, deleted or not. */
    public long rows() {
        return rows;
    }

    public long deletedRows() {
        return deletedRows;
    }

    /** The earliest of its masks' times, or the largest long if it has none. */
    public long maskedSinceMillis() {
        return maskedSinceMillis;
    }

    public int maskBytes() {
        return packed.length - masksAt;
    }

    /** Of the segments' files. */
    public long bytes() {
        return bytes;
    }

    /** The sum of {@link Segment#plainBytes}. */
    public long plainBytes() {
        if (plainBytes == 0) {
            plainBytes = bytes
                    + IntStream.range(0, columns)
                            .mapToLong(column -> statistics(column).textBytes())
                            .sum();
        }
        return plainBytes;
    }

    /** The nodes that hold any of the segments, in rising order. */
    public List<Integer> holders() {
        return holders;
    }

    /** Whether each of the holders has all of the segments, as is usual. */
    public boolean isTogether() {
        return together;
    }

    public boolean isHeldBy(int node) {
        return holders.contains(node);
    }

    public ColumnStatistics statistics(int column) {
        return keptSummary(column).merged();
    }

    /** As {@link TableSnapshot#overlap}. */
    public ColumnStatistics overlap(int column) {
        return keptSummary(column).overlap();
    }

    /** Made when a query first filters on the column, and then kept, at four bytes a segment. */
    public synchronized ZoneMaps marks(int column) {
        if (marks == null || column >= columns) {
            return ZoneMaps.NONE;
        }
        if (marks[column] == null) {
            marks[column] = ZoneMaps.of(statistics(column), column(column));
        }
        return marks[column];
    }

    /** How many rows each segment has. Perhaps not a copy. */
    int[] rowCounts() {
        return isSmall() ? keptRowCounts : afterHeader().readInts(size);
    }

    /** As {@link #column}, for queries. Perhaps not a copy. */
    public ColumnStatistics[] keptColumn(int column) {
        return isSmall() && column < columns
                ? ((Statistics) unpacked().entries().getFirst().segment().statistics()).ofAll(column)
                : column(column);
    }

    /** Unpacks each segment's statistics of one column. */
    public ColumnStatistics[] column(int column) {
        WireReader in = afterHeader();
        int[] rowCounts = in.readInts(size);
        if (column >= columns) {
            // One of Table.HIDDEN, of which only this much is known.
            return Arrays.stream(rowCounts)
                    .mapToObj(rows -> new ColumnStatistics(null, null, rows, 0, rows))
                    .toArray(ColumnStatistics[]::new);
        }
        for (int skipped = 0; skipped <= column; skipped++) {
            in.skip(in.readCount());
        }
        in.readCount();
        return StatisticsFormat.unpack(in, rowCounts);
    }

    /** Unpacks the segments, in arrival order. Their statistics wait until they are wanted. */
    public List<Segment> segments() {
        return entries().stream().map(Placed::segment).toList();
    }

    public int summaryCount() {
        return isSmall() ? 0 : columns;
    }

    public long highestId() {
        return highestId;
    }

    boolean mayHave(long id) {
        return lowestId <= id && id <= highestId;
    }

    Summary summary(int column) {
        return summaries == null || column >= columns ? Summary.of(column(column)) : summaries[column];
    }

    /** As {@link #entries}, for queries. */
    List<Placed> keptEntries() {
        return isSmall() ? unpacked().entries() : entries();
    }

    List<Placed> entries() {
        return entries(false);
    }

    /** @param areKept whether they go into {@link #kept}, which the heap can take back */
    private List<Placed> entries(boolean areKept) {
        WireReader in = afterHeader();
        int[] rowCounts = in.readInts(size);
        in.readCount();
        IntFunction<ColumnStatistics[]> unpacked = areKept ? remembering() : rememberingWeakly();
        List<Placed> entries = new ArrayList<>(size);
        List<Optional<Mask>> masks = masks();
        List<Integer> replicas = List.of();
        long place = 0;
        long id = 0;
        for (int index = 0; index < size; index++) {
            place += in.readSigned();
            id += in.readSigned();
            long checksum = in.readFixed();
            long fileBytes = in.readSigned();
            if (in.readBoolean()) {
                Integer[] nodes = new Integer[in.readCount()];
                Arrays.setAll(nodes, _ -> (int) in.readSigned());
                replicas = List.of(nodes);
            }
            var statistics = new Statistics(unpacked, index);
            entries.add(new Placed(
                    place,
                    new Segment(
                            id,
                            checksum,
                            partition,
                            rowCounts[index],
                            fileBytes,
                            statistics,
                            replicas,
                            masks.get(index))));
        }
        return entries;
    }

    private IntFunction<ColumnStatistics[]> remembering() {
        var known = new AtomicReferenceArray<ColumnStatistics[]>(columns);
        return column -> {
            if (known.get(column) == null) {
                known.set(column, column(column));
            }
            return known.get(column);
        };
    }

    /** Unpacked statistics take ten times the memory, which no budget counts. Whoever holds segments must not hold those. */
    private IntFunction<ColumnStatistics[]> rememberingWeakly() {
        var known = new AtomicReferenceArray<WeakReference<ColumnStatistics[]>>(columns);
        return column -> {
            WeakReference<ColumnStatistics[]> last = known.get(column);
            ColumnStatistics[] all = last == null ? null : last.get();
            if (all == null) {
                all = column(column);
                known.set(column, new WeakReference<>(all));
            }
            return all;
        };
    }

    private boolean isSmall() {
        return size < FEWEST_TO_SUMMARISE;
    }

    private Summary keptSummary(int column) {
        if (!isSmall() || column >= columns) {
            return summary(column);
        }
        // Threads may race here, and each then makes the same immutable summary.
        Summary[] known = unpacked().summaries();
        Summary summary = known[column];
        if (summary == null) {
            known[column] = summary = summary(column);
        }
        return summary;
    }

    private Unpacked unpacked() {
        return kept.get(() -> new Unpacked(List.copyOf(entries(true)), new Summary[columns]));
    }

    private static byte[] packIdentities(List<Placed> entries) {
        WireWriter out = new WireWriter();
        List<Integer> replicas = List.of();
        long place = 0;
        long id = 0;
        for (Placed entry : entries) {
            Segment segment = entry.segment();
            out.writeSigned(entry.place() - place);
            out.writeSigned(segment.id() - id);
            out.writeFixed(segment.checksum());
            out.writeSigned(segment.bytes());
            boolean elsewhere = !segment.replicas().equals(replicas);
            out.writeBoolean(elsewhere);
            if (elsewhere) {
                out.writeUnsigned(segment.replicas().size());
                segment.replicas().forEach(out::writeSigned);
            }
            place = entry.place();
            id = segment.id();
            replicas = segment.replicas();
        }
        return out.toBytes();
    }

    private static byte[] packMasks(List<Segment> segments) {
        WireWriter out = new WireWriter();
        for (Segment segment : segments) {
            out.writeSizedBytes(segment.deleted().encoded());
            out.writeSigned(segment.mask().map(Mask::sinceMillis).orElse(0L));
        }
        return out.toBytes();
    }

    private List<Optional<Mask>> masks() {
        if (maskBytes() == 0) {
            return Collections.nCopies(size, Optional.empty());
        }
        WireReader in = masksSection();
        List<Optional<Mask>> masks = new ArrayList<>(size);
        while (masks.size() < size) {
            Mask mask = new Mask(new RowSet(in.readSizedBytes()), in.readSigned());
            masks.add(mask.rows().isEmpty() ? Optional.empty() : Optional.of(mask));
        }
        return masks;
    }

    private WireReader afterHeader() {
        WireReader in = new WireReader(packed);
        in.readUnsigned();
        in.readUnsigned();
        in.readUnsigned();
        return in;
    }

    /** One segment's. A column is unpacked once for all the segments that were unpacked together. */
    final class Statistics extends AbstractList<ColumnStatistics> implements RandomAccess {
        private final IntFunction<ColumnStatistics[]> unpacked;
        private final int index;

        Statistics(IntFunction<ColumnStatistics[]> unpacked, int index) {
            this.unpacked = unpacked;
            this.index = index;
        }

        @Override
        public ColumnStatistics get(int column) {
            return ofAll(column)[index];
        }

        ColumnStatistics[] ofAll(int column) {
            return unpacked.apply(column);
        }

        @Override
        public int size() {
            return columns;
        }
    }
}
