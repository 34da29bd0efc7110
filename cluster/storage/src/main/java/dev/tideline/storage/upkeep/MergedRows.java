package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.DictionaryBuilder;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The rows of a file that compaction may have made, of some table. It keeps their order, and the same rows are encoded
 * as the same bytes. So a part can be made again, and its checksum proves that it is the one.
 */
record MergedRows(List<Batch> batches) {
    int size() {
        return batches.stream().mapToInt(Batch::size).sum();
    }

    int[] possiblePartitions(Table table) {
        Batch first = batches.getFirst();
        boolean fits = first.columns().stream()
                .map(Vector::layout)
                .toList()
                .equals(types(table).stream().map(Type::layout).toList());
        if (!fits) {
            return new int[0];
        }
        return table.partitionKey().isEmpty()
                ? IntStream.range(0, table.partitions()).toArray()
                : table.partitionsOf(Batches.slice(first, 0, 1));
    }

    /** The segment's file, if its rows are those from this one on. */
    Optional<EncodedSegment> remake(Table table, int from, Segment segment) {
        Batch rows = Batches.concatenateWithoutRepeats(slice(from, from + segment.rows()));
        // What stood behind a NULL text was stored too, and a merge loses it. Mostly it was empty, or another row's
        // text.
        for (boolean empty : List.of(true, false)) {
            List<Vector> columns = rows.columns().stream()
                    .map(column -> column instanceof TextVector text && text.nulls() != null
                            ? behindNulls(text, empty)
                            : column)
                    .toList();
            EncodedSegment file = SegmentWriter.encode(types(table), List.of(new Batch(rows.size(), columns)));
            if (file.checksum() == segment.checksum()) {
                return Optional.of(file);
            }
        }
        return Optional.empty();
    }

    private List<Batch> slice(int from, int to) {
        List<Batch> slices = new ArrayList<>();
        int start = 0;
        for (Batch batch : batches) {
            int first = Math.max(from - start, 0);
            int end = Math.min(to - start, batch.size());
            if (first < end) {
                slices.add(Batches.slice(batch, first, end - first));
            }
            start += batch.size();
        }
        return slices;
    }

    private static Vector behindNulls(TextVector text, boolean empty) {
        DictionaryBuilder texts = new DictionaryBuilder();
        int[] codes = new int[text.size()];
        texts.addAll(text, codes, 0);
        int filler = IntStream.range(0, codes.length)
                .filter(row -> !empty && !text.nulls()[row])
                .map(row -> codes[row])
                .findFirst()
                .orElseGet(() -> texts.add(new byte[0], 0, 0));
        for (int row = 0; row < codes.length; row++) {
            codes[row] = text.nulls()[row] ? filler : codes[row];
        }
        return new TextVector(codes, texts.build(), text.nulls(), text.size());
    }

    private static List<Type> types(Table table) {
        return table.columns().stream().map(Column::type).toList();
    }
}
