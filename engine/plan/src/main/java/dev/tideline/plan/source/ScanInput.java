package dev.tideline.plan.source;

import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.TableSnapshot;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one scan reads, and where that can be read. */
public sealed interface ScanInput {

    long rows();

    /** A column's statistics in some parts that are spread over the whole. */
    List<ColumnStatistics> sample(int ordinal);

    /**
     * On their replicas, and hashed by the table's partition key. Steps on that key can stay where the rows are, and
     * seals can follow the segments' bounds. They are listed by pages, and tested without being unpacked.
     */
    record Segments(TableSnapshot table, SegmentList segments) implements ScanInput {

        private static final int PAGES_SAMPLED = 64;

        @Override
        public long rows() {
            return segments.rows();
        }

        /** The largest of a sample of the files, packed but not compressed. No value in a file is longer than that. */
        public long largestPlainBytes() {
            return sampled().mapToLong(Segment::plainBytes).max().orElse(0);
        }

        @Override
        public List<ColumnStatistics> sample(int ordinal) {
            return sampled()
                    .filter(segment -> ordinal < segment.statistics().size())
                    .map(segment -> segment.statistics().get(ordinal))
                    .toList();
        }

        private Stream<Segment> sampled() {
            return evenly(segments.slices(), PAGES_SAMPLED).flatMap(slice -> slice.segments().stream());
        }
    }

    /** On any node, with no promise of which row is in which split. The table must have no partition key. */
    record Anywhere(List<SourceSplit> splits) implements ScanInput {

        private static final int SPLITS_SAMPLED = 8192;

        @Override
        public long rows() {
            return splits.stream().mapToLong(SourceSplit::rows).sum();
        }

        @Override
        public List<ColumnStatistics> sample(int ordinal) {
            return evenly(splits, SPLITS_SAMPLED)
                    .map(split -> split.statistics(ordinal))
                    .toList();
        }
    }

    private static <T> Stream<T> evenly(List<T> all, int most) {
        int count = Math.min(all.size(), most);
        return IntStream.range(0, count).mapToObj(index -> all.get((int) ((long) index * all.size() / count)));
    }
}
