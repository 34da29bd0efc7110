package dev.tideline.columns.segment;

import static dev.tideline.columns.chunk.Chunk.BLOCK_ROWS;

import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Parts;
import dev.tideline.columns.chunk.PartsWriter;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A section that tells which blocks of some rows may have a value, in about two bytes a row. It keeps only a prefix of
 * each value's hash, so about one search in a hundred is also sent to another value's blocks. NULL is not in it.
 *
 * <pre>
 * description = the bits of a prefix, and how many of those choose its part
 * part        = its number of prefixes, and for each in order its gap from the last, its number of blocks, and those:
 *               one as it is, or several as gaps
 * </pre>
 */
public final class BlockIndex {
    /** Up to this many rows, reading a column costs no more than reading an index of it. */
    public static final int MOST_ROWS_UNINDEXED = 8 * BLOCK_ROWS;

    /** A section covers at most this many rows, which bounds the memory for making it. */
    public static final int SECTION_ROWS = 1 << 20;

    /** More values than this are in most blocks, and in most parts of the index. */
    public static final int MOST_VALUES_SOUGHT = 256;

    static final int KIND = 'I';

    private static final int BLOCK_BITS = Integer.numberOfTrailingZeros(SECTION_ROWS / BLOCK_ROWS);

    /** Prefixes are this much longer than it takes to count the values. */
    private static final int SPARE_BITS = 6;

    private static final int MOST_PREFIX_BITS = 40;
    private static final int PART_ROWS_BITS = 10;

    /** For each row so far that is not NULL, its hash above its block. */
    private final long[] entries;

    private int size;
    private int rows;

    BlockIndex(int mostRows) {
        entries = new long[mostRows];
    }

    void add(Vector values, long[] hashes) {
        boolean[] nulls = values.nulls();
        for (int row = 0, count = values.size(); row < count; row++) {
            entries[size] = hashes[row] >>> (BLOCK_BITS + 1) << BLOCK_BITS | (rows + row) / BLOCK_ROWS;
            size += nulls != null && nulls[row] ? 0 : 1;
        }
        rows += values.size();
    }

    /** The section for the rows so far. It then starts afresh. */
    PartsWriter.Written finish() {
        Arrays.sort(entries, 0, size);
        int distinct = 1;
        for (int index = 1; index < size; index++) {
            distinct += (entries[index] ^ entries[index - 1]) >>> BLOCK_BITS == 0 ? 0 : 1;
        }
        int prefixBits = bitsToCount(distinct) + SPARE_BITS;
        int partBits = Math.clamp(bitsToCount(size) - (long) PART_ROWS_BITS, 0, prefixBits - SPARE_BITS);
        PartsWriter out = new PartsWriter();
        out.description().writeByte(prefixBits);
        out.description().writeByte(partBits);
        for (int part = 0, from = 0, to = 0; part < 1 << partBits; part++, from = to) {
            while (to < size && prefix(to, partBits) == part) {
                to++;
            }
            out.add(encodePart(from, to, prefixBits, (long) part << (prefixBits - partBits)));
        }
        size = 0;
        rows = 0;
        return out.finish();
    }

    /** The blocks, counted from the section's first, that may have a value with one of these hashes. */
    static BitSet find(Parts index, int rows, long[] hashes) throws IOException {
        WireReader description = index.description();
        int prefixBits = description.readBelow(MOST_PREFIX_BITS + 1);
        int partBits = description.readBelow(Math.min(prefixBits, BLOCK_BITS + PART_ROWS_BITS) + 1);
        long[] prefixes = Arrays.stream(hashes)
                .map(hash -> hash >>> 1 >>> (Long.SIZE - 1 - prefixBits))
                .sorted()
                .toArray();
        BitSet parts = new BitSet();
        Arrays.stream(prefixes).forEach(prefix -> parts.set((int) (prefix >>> (prefixBits - partBits))));
        index.fetch(parts);
        BitSet found = new BitSet();
        parts.stream()
                .forEach(part -> search(
                        new BitReader(index.part(part)),
                        (long) part << (prefixBits - partBits),
                        Math.ceilDiv(rows, BLOCK_ROWS),
                        prefixes,
                        found));
        return found;
    }

    private static void search(BitReader in, long firstPrefix, int blocks, long[] wanted, BitSet found) {
        long next = firstPrefix;
        for (int left = in.readGamma() - 1; left > 0 && next <= wanted[wanted.length - 1]; left--) {
            long prefix = next + in.readRice(SPARE_BITS);
            next = prefix + 1;
            boolean isWanted = Arrays.binarySearch(wanted, prefix) >= 0;
            int count = in.readGamma();
            long block = -1;
            for (int index = 0; index < count; index++) {
                block += 1 + (count == 1 ? in.read(bitsToCount(blocks)) : in.readRice(gapBits(blocks, count)));
                if (block >= blocks) {
                    throw new MalformedException("An index names a block that is not there");
                }
                if (isWanted) {
                    found.set((int) block);
                }
            }
        }
    }

    private byte[] encodePart(int from, int to, int prefixBits, long firstPrefix) {
        int prefixes = 0;
        for (int index = from; index < to; index++) {
            prefixes += index == from || prefix(index, prefixBits) != prefix(index - 1, prefixBits) ? 1 : 0;
        }
        BitWriter out = new BitWriter();
        out.writeGamma(prefixes + 1);
        int blocks = Math.ceilDiv(rows, BLOCK_ROWS);
        BitSet own = new BitSet(blocks);
        long next = firstPrefix;
        for (int index = from; index < to; ) {
            long prefix = prefix(index, prefixBits);
            int last = 0;
            for (; index < to && prefix(index, prefixBits) == prefix; index++) {
                last = (int) entries[index] & ((1 << BLOCK_BITS) - 1);
                own.set(last);
            }
            out.writeRice(prefix - next, SPARE_BITS);
            next = prefix + 1;
            int count = own.cardinality();
            out.writeGamma(count);
            if (count == 1) {
                out.write(last, bitsToCount(blocks));
            } else {
                for (int after = 0, block; (block = own.nextSetBit(after)) >= 0; after = block + 1) {
                    out.writeRice(block - (long) after, gapBits(blocks, count));
                }
            }
            own.clear();
        }
        return out.finish();
    }

    private long prefix(int entry, int bits) {
        return entries[entry] >>> (Long.SIZE - 1 - bits);
    }

    private static int gapBits(int blocks, int count) {
        return Math.max(0, bitsToCount(blocks / count) - 1);
    }

    private static int bitsToCount(int count) {
        return count <= 1 ? 0 : Integer.SIZE - Integer.numberOfLeadingZeros(count - 1);
    }
}
