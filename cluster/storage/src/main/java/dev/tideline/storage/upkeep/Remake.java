package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.segment.BehindNulls;
import dev.tideline.columns.segment.SegmentFormat;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.disk.FileBytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Makes a listed segment's file again. The same rows give the same checksum, so the listed one proves a guess
 * at its rows right, and a wrong guess costs only time.
 */
final class Remake implements AutoCloseable {
    /** Each column doubles the attempts at a file of an earlier build. Those after so many go with the last. */
    private static final int MOST_COLUMNS_VARIED = 6;

    /** Rows that may be a segment's, in its order. {@code rows} hands them out each time that it is called. */
    record Guess(TileIndex tiles, boolean numbered, Consumer<Consumer<Batch>> rows) {
        /** Without the columns that a merge may have added, from one ordinal up to another. */
        Guess without(int from, int to) {
            return new Guess(
                    tiles,
                    numbered,
                    out -> rows.accept(batch -> {
                        List<Vector> kept = new ArrayList<>(batch.columns());
                        kept.subList(from, to).clear();
                        out.accept(new Batch(batch.size(), kept));
                    }));
        }
    }

    private static final int STRONGEST_LEVEL = 19;
    private static final int ZEROS_AT_ONCE = 1 << 20;

    private final SegmentFormat usualFormat;
    private final List<Type> types;
    private final Segment segment;
    private final Path scratch;
    private ScratchFile chunks;

    Remake(Table table, Segment segment, Path scratch) {
        this.types = table.columns().stream().map(Column::type).toList();
        this.usualFormat = SegmentFormat.of(table);
        this.segment = segment;
        this.scratch = scratch;
    }

    /** The file can be read until this is closed. */
    Optional<FileBytes> from(List<Guess> guesses) throws IOException {
        if (!segment.statistics().getFirst().has(ColumnStatistics.IN_BLOCKS)) {
            return inFirstFormat(guesses);
        }
        for (Guess guess : guesses) {
            SegmentWriter.Head head = encode(guess, usualFormat);
            if (head.checksum() == segment.checksum()) {
                return withListedLength(guess, head);
            }
        }
        return Optional.empty();
    }

    /** The file may have had other indexes, or another version's compression, but it is copied by its listed length. */
    private Optional<FileBytes> withListedLength(Guess guess, SegmentWriter.Head usual) throws IOException {
        SegmentWriter.Head head = usual;
        for (SegmentFormat smaller :
                List.of(SegmentFormat.UNINDEXED, new SegmentFormat.Blocks(List.of(), STRONGEST_LEVEL))) {
            head = spareBytes(head) >= 0 ? head : encode(guess, smaller);
        }
        long padding = spareBytes(head);
        for (long left = padding; left > 0; left -= ZEROS_AT_ONCE) {
            chunks.append(new byte[(int) Math.min(left, ZEROS_AT_ONCE)]);
        }
        return padding < 0
                ? Optional.empty()
                : Optional.of(LargeMerge.join(head.withPadding(padding).directory(), chunks.bytes()));
    }

    private long spareBytes(SegmentWriter.Head head) {
        return segment.bytes() - head.directory().length - chunks.size();
    }

    private Optional<FileBytes> inFirstFormat(List<Guess> guesses) throws IOException {
        List<Integer> nullTexts = IntStream.range(0, types.size())
                .filter(column -> types.get(column).layout() == Type.Layout.TEXT
                        && segment.statistics().get(column).nulls() > 0)
                .boxed()
                .toList();
        int choices = 1 << Math.min(nullTexts.size(), MOST_COLUMNS_VARIED);
        for (Guess guess : guesses) {
            for (int choice = 0; choice < choices; choice++) {
                SegmentWriter.Head head = encode(guess, new SegmentFormat.First(behindNulls(nullTexts, choice)));
                if (head.checksum() == segment.checksum()) {
                    return Optional.of(LargeMerge.join(head.directory(), chunks.bytes()));
                }
                if (!looksLikeIt(head.statistics())) {
                    break;
                }
            }
        }
        return Optional.empty();
    }

    @Override
    public void close() throws IOException {
        if (chunks != null) {
            chunks.close();
        }
    }

    /** A choice has a bit for each of these columns. */
    private static IntFunction<BehindNulls> behindNulls(List<Integer> nullTexts, int choice) {
        return column -> (choice >> Math.clamp(nullTexts.indexOf(column), 0, MOST_COLUMNS_VARIED - 1) & 1) == 0
                ? BehindNulls.EMPTY
                : BehindNulls.ANOTHER_ROW;
    }

    private SegmentWriter.Head encode(Guess guess, SegmentFormat format) throws IOException {
        close();
        chunks = new ScratchFile(scratch);
        SegmentWriter writer = new SegmentWriter(types, guess.tiles(), guess.numbered(), format, chunks::append);
        guess.rows().accept(writer::add);
        return writer.finish();
    }

    private boolean looksLikeIt(List<ColumnStatistics> statistics) {
        return IntStream.range(0, types.size()).allMatch(column -> {
            ColumnStatistics listed = segment.statistics().get(column);
            ColumnStatistics found = statistics.get(column);
            return listed.nulls() == found.nulls()
                    && Objects.equals(listed.minimum(), found.minimum())
                    && Objects.equals(listed.maximum(), found.maximum());
        });
    }
}
