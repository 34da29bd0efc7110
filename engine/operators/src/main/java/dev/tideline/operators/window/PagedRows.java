package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.spill.StoredBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Rows that can be looked up by number: in pages of equally many on disk, or in a single page in memory. */
final class PagedRows {
    private static final int ONE_PAGE = Integer.SIZE - 1;

    private final int pageBits;
    private final Function<Batch, StoredBlock> store;
    private final List<StoredBlock> pages = new ArrayList<>();
    private final List<Batch> unpaged = new ArrayList<>();
    private long size;

    /** Each page has {@code 2^pageBits} rows. */
    PagedRows(int pageBits, Function<Batch, StoredBlock> store) {
        this.pageBits = pageBits;
        this.store = store;
    }

    static PagedRows of(Batch rows) {
        PagedRows paged = new PagedRows(ONE_PAGE, page -> () -> page);
        paged.add(rows);
        paged.seal();
        return paged;
    }

    /** No rows yet, and kept in the same way as these. */
    PagedRows another() {
        return new PagedRows(pageBits, store);
    }

    boolean isInMemory() {
        return pageBits == ONE_PAGE;
    }

    long size() {
        return size;
    }

    long pageRows() {
        return 1L << pageBits;
    }

    void add(Batch rows) {
        for (int from = 0; from < rows.size(); ) {
            int count = (int) Math.min(rows.size() - from, pageRows() - size % pageRows());
            unpaged.add(Batches.slice(rows, from, count));
            from += count;
            size += count;
            if (size % pageRows() == 0) {
                seal();
            }
        }
    }

    /** Call after the last rows, and before any are read. */
    void seal() {
        if (!unpaged.isEmpty()) {
            pages.add(store.apply(Batches.concatenate(unpaged)));
            unpaged.clear();
        }
    }

    Reader reader() {
        return new Reader();
    }

    /** Remembers two neighbouring pages, so it suits one pass that may waver. */
    final class Reader {
        private final int[] numbers = {-1, -1};
        private final Batch[] remembered = new Batch[2];

        /** The page that has this row. */
        Batch page(long row) {
            int number = (int) (row >>> pageBits);
            int slot = number & 1;
            if (numbers[slot] != number) {
                remembered[slot] = pages.get(number).read();
                numbers[slot] = number;
            }
            return remembered[slot];
        }

        /** Where the row is in its page. */
        int offset(long row) {
            return (int) (row & pageRows() - 1);
        }
    }
}
