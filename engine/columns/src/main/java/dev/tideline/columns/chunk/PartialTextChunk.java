package dev.tideline.columns.chunk;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.TextVector;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Text of which only the pages that some rows need were read. It can give no other rows, and so is never cached. */
final class PartialTextChunk implements Chunk {
    private final NullMask nulls;
    private final Dictionary strings;
    private final int shift;

    /** Null if a row's number is its code. */
    private final @Nullable PackedLongs codes;

    /** For each page that was read, what to take from a code to find its string. */
    private final int[] skipped;

    PartialTextChunk(
            NullMask nulls, @Nullable PackedLongs codes, StringPages layout, BitSet pages, Dictionary strings) {
        this.nulls = nulls;
        this.codes = codes;
        this.strings = strings;
        this.shift = layout.shift();
        this.skipped = new int[layout.pages()];
        int earlier = 0;
        for (int page = pages.nextSetBit(0); page >= 0; page = pages.nextSetBit(page + 1)) {
            skipped[page] = (page - earlier++) << shift;
        }
    }

    @Override
    public TextVector read(Slice slice) {
        int[] rows = slice.rows();
        int[] entries = new int[slice.size()];
        for (int index = 0; index < entries.length; index++) {
            int code = codes == null ? rows[index] : (int) codes.get(rows[index]);
            entries[index] = code - skipped[code >>> shift];
        }
        return new TextVector(entries, strings, nulls.gather(slice), entries.length);
    }

    @Override
    public long bytes() {
        return 128 + nulls.bytes() + strings.retainedBytes() + (codes == null ? 0 : codes.bytes());
    }
}
