package dev.tideline.dataflow.shuffle;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.dataflow.protocol.Message.Fetched.Part;
import dev.tideline.dataflow.protocol.Page;
import dev.tideline.dataflow.protocol.Selection;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/** Reads the selected rows of several runs, a bounded part at a time. A cursor is a run's number and a row in it. */
record RunReader(List<Run> runs, Selection selection) {
    Part read(long cursor, long mostBytes) throws IOException {
        List<Page> pages = new ArrayList<>();
        long room = mostBytes;
        int row = (int) cursor;
        for (int run = (int) (cursor >>> Integer.SIZE); run < runs.size(); run++, row = 0) {
            if (room > 0) {
                int before = pages.size();
                row = runs.get(run).read(selection, row, room, pages::add);
                room -= pages.subList(before, pages.size()).stream()
                        .mapToLong(Page::rowBytes)
                        .sum();
            }
            if (row != Run.END) {
                return new Part(pages, (long) run << Integer.SIZE | row);
            }
        }
        return new Part(pages, Part.END);
    }

    /** The same rows, and then some more, as a stream that throws {@link SpillLostException} if the disk fails it. */
    Iterable<Batch> followedBy(List<Page> last, long bytesAtOnce) {
        return () -> new Iterator<>() {
            private final ArrayDeque<Page> ahead = new ArrayDeque<>();
            private long cursor;

            @Override
            public boolean hasNext() {
                while (ahead.isEmpty() && cursor != Part.END) {
                    try {
                        Part part = read(cursor, bytesAtOnce);
                        ahead.addAll(part.pages());
                        cursor = part.cursor();
                    } catch (IOException failure) {
                        throw new SpillLostException(failure);
                    }
                    if (cursor == Part.END) {
                        ahead.addAll(last);
                    }
                }
                return !ahead.isEmpty();
            }

            @Override
            public Batch next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                Cancellation.check();
                return ahead.poll().rows();
            }
        };
    }
}
