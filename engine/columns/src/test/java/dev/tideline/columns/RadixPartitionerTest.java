package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.PageDealer;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RadixPartitionerTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.DOUBLE, Type.decimal(38, 0), Type.TEXT);
    private static final Codec<Batch> CODEC = Codec.of(Batch.class);

    /** Strings are few or many, short or long, and repeat or not. Runs of the result are then joined and sent, as a shuffle's are. */
    @Property(tries = 60)
    void dealingIsAStableSortByPile(@ForAll long seed) {
        Random random = new Random(seed);
        int longest = 1 + random.nextInt(60);
        List<Batch> batches = new ArrayList<>();
        for (int left = random.nextInt(4); left >= 0; left--) {
            int size = 1 + random.nextInt(random.nextBoolean() ? 50 : 3000);
            Batch rows = Batch.ofRows(
                    TYPES,
                    Stream.generate(() -> row(random, longest)).limit(size).toList());
            int count = 1 + random.nextInt(2 * size);
            batches.add(
                    random.nextBoolean()
                            ? rows
                            : rows.gather(random.ints(count, 0, size).toArray(), count));
        }
        List<List<Object>> rows =
                batches.stream().flatMap(batch -> rows(batch).stream()).toList();
        char[] piles = new char[rows.size()];
        int[] starts = new int[(random.nextBoolean() ? 256 : 4096) + 1];
        IntStream.range(0, piles.length).forEach(row -> piles[row] = (char) random.nextInt(starts.length - 1));
        IntStream.range(0, piles.length).forEach(row -> starts[piles[row] + 1]++);
        Arrays.parallelPrefix(starts, Integer::sum);

        Batch dealt = new RadixPartitioner(piles, starts).deal(batches);
        int cut = random.nextInt(dealt.size());
        Batch tail = CODEC.decode(CODEC.encode(Batches.slice(dealt, cut, dealt.size() - cut)));

        assertThat(rows(Batches.concatenate(List.of(Batches.slice(dealt, 0, cut), tail))))
                .isEqualTo(IntStream.range(0, piles.length)
                        .boxed()
                        .sorted(Comparator.comparingInt(row -> piles[row]))
                        .map(rows::get)
                        .toList());
    }

    /** Besides every layout with NULLs, there are whole numbers of every width without, and a constant. */
    @Property(tries = 60)
    void dealingIntoPagesGivesTheSameRowsInTheSameOrder(@ForAll long seed) {
        Random random = new Random(seed);
        long least = random.nextLong();
        int bits = 1 + random.nextInt(Long.SIZE);
        List<Batch> batches = new ArrayList<>();
        for (int left = random.nextInt(4); left >= 0; left--) {
            int size = 1 + random.nextInt(1000);
            List<Vector> columns = new ArrayList<>(Batch.ofRows(
                            TYPES,
                            Stream.generate(() -> row(random, 20)).limit(size).toList())
                    .columns());
            columns.addFirst(Batches.constant(Type.BIGINT, least, size));
            for (int bytes = 0; bytes < Long.BYTES; bytes++) {
                int dropped = bytes * Byte.SIZE;
                columns.add(new LongVector(
                        random.longs(size).map(value -> value >> dropped).toArray(), null, size));
            }
            columns.add(new LongVector(
                    random.longs(size).map(value -> least + (value >>> -bits)).toArray(), null, size));
            batches.add(new Batch(size, columns));
        }
        char[] piles = new char[batches.stream().mapToInt(Batch::size).sum()];
        int[] starts = new int[2 + random.nextInt(300)];
        IntStream.range(0, piles.length).forEach(row -> piles[row] = (char) random.nextInt(starts.length - 1));
        IntStream.range(0, piles.length).forEach(row -> starts[piles[row] + 1]++);
        Arrays.parallelPrefix(starts, Integer::sum);
        int[] pageStarts = IntStream.concat(IntStream.of(starts), random.ints(random.nextInt(50), 0, piles.length))
                .distinct()
                .sorted()
                .toArray();
        RadixPartitioner order = new RadixPartitioner(piles, starts);

        List<Batch> pages = PageDealer.deal(batches, List.of(0, 3), order.cutAt(pageStarts)).stream()
                .map(CODEC::decode)
                .toList();

        assertThat(pages.stream().map(Batch::size))
                .isEqualTo(IntStream.range(1, pageStarts.length)
                        .mapToObj(end -> pageStarts[end] - pageStarts[end - 1])
                        .toList());
        assertThat(rows(Batches.concatenate(pages))).isEqualTo(rows(order.deal(batches)));
    }

    private static List<Object> row(Random random, int longest) {
        List<Object> row = Arrays.asList(
                random.nextLong(),
                random.nextDouble(),
                new BigInteger(100, random),
                new BigInteger(5 * random.nextInt(longest), random).toString(32));
        row.replaceAll(value -> random.nextInt(300) == 0 ? null : value);
        return row;
    }

    private static List<List<Object>> rows(Batch batch) {
        return IntStream.range(0, batch.size()).mapToObj(batch::row).toList();
    }
}
