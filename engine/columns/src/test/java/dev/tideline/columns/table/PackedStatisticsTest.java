package dev.tideline.columns.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.wire.Codec;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedStatisticsTest {
    @Test
    void aWideSegmentKeepsEveryStatisticInAFractionOfTheMemory() {
        List<ColumnStatistics> kinds = List.of(
                new ColumnStatistics(Long.MIN_VALUE, Long.MAX_VALUE, 9, 0, 9),
                new ColumnStatistics(0L, 0L, 9, 8, 1),
                new ColumnStatistics(-0.0, Double.NaN, 9, 1, 2),
                new ColumnStatistics("", "é", 9, 0, 2),
                new ColumnStatistics(BigInteger.TEN.negate(), BigInteger.TEN.pow(37), 9, 0, 3),
                new ColumnStatistics(null, null, 9, 9, 0),
                ColumnStatistics.EMPTY);
        List<ColumnStatistics> all = IntStream.range(0, 700)
                .mapToObj(n -> kinds.get(n % kinds.size()))
                .toList();
        Codec<Segment> codec = Codec.stored(Segment.class);
        Segment segment = codec.decode(codec.encode(new Segment(1, 2, 3, 9, 5, all, List.of(0))));
        assertThat(segment.statistics()).isEqualTo(all);
        assertThat(segment.statisticsBytes()).isLessThan(20L * all.size());
    }
}
