package dev.tideline.operators.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.state.Room;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class GroupHashTableTest {
    @Property(tries = 600)
    void numbersKeysLikeALinkedMap(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = random.types(random.below(4));
        List<Batch> batches = random.batches(types, random.any(types, 60, 6000));
        GroupHashTable table = GroupHashTable.of(types);
        GroupHashTable.Finder finder = table.finder();
        Map<List<Object>, Integer> expected = new LinkedHashMap<>();

        for (Batch batch : batches) {
            int[] groups = new int[batch.size()];
            finder.find(batch.columns(), batch.size(), groups);
            assertThat(groups).isEqualTo(groupsOf(batch, expected));
            for (int row = 0; row < batch.size(); row++) {
                expected.putIfAbsent(RandomRows.canonical(batch.row(row)), expected.size());
            }
            table.insert(batch.columns(), batch.size(), groups);
            assertThat(groups).isEqualTo(groupsOf(batch, expected));
        }

        assertThat(table.size()).isEqualTo(expected.size());
        List<List<Object>> keys = new ArrayList<>(expected.keySet());
        int count = random.coin() ? keys.size() : keys.size() / 2;
        Batch stored = new Batch(count, table.keys(Room.sequence(keys.size() - count, count), count));
        assertThat(IntStream.range(0, count).mapToObj(stored::row).toList())
                .isEqualTo(keys.subList(keys.size() - count, keys.size()));
    }

    /** Keys come in runs, over ranges that widen and fill up, so that every index takes over from the others. */
    @Property(tries = 200)
    void collectsAndNumbersRunsOfKeys(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        GroupHashTable numbering = GroupHashTable.of(List.of(Type.BIGINT));
        GroupHashTable collecting = GroupHashTable.forCollecting(List.of(Type.BIGINT));
        Map<Long, Integer> expected = new LinkedHashMap<>();
        for (int batch = 0, range = 1 << random.nextInt(20); batch < 10; batch++, range *= random.nextInt(1, 3)) {
            long[] keys = new long[random.nextInt(1, 2000)];
            int runLength = List.of(1, 4, 200).get(random.nextInt(3));
            for (int row = 0; row < keys.length; row++) {
                keys[row] = row > 0 && random.nextInt(runLength) > 0 ? keys[row - 1] : random.nextInt(-range, range);
                expected.putIfAbsent(keys[row], expected.size());
            }
            int[] groups = new int[keys.length];
            collecting.insert(List.of(new LongVector(keys, null, keys.length)), keys.length, groups);
            numbering.insert(List.of(new LongVector(keys, null, keys.length)), keys.length, groups);
            assertThat(groups)
                    .isEqualTo(LongStream.of(keys).mapToInt(expected::get).toArray());
        }
        Vector collected = collecting.key(0, Room.sequence(0, collecting.size()), collecting.size());
        assertThat(IntStream.range(0, collected.size()).mapToObj(collected::get).toList())
                .isEqualTo(List.copyOf(expected.keySet()));
    }

    @Property(tries = 50)
    void aRunEndsWhereAnyColumnChanges(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Type> types = List.of(Type.BIGINT, Type.TEXT, Type.BIGINT);
        GroupHashTable table = GroupHashTable.of(types);
        Map<List<Object>, Integer> expected = new LinkedHashMap<>();
        Object[] key = {0L, "", 0L};
        for (int batch = 0; batch < 6; batch++) {
            List<List<Object>> rows = new ArrayList<>();
            for (int left = random.nextInt(1, 600); left > 0; left--) {
                int changed = random.nextInt(12);
                if (changed < key.length) {
                    long value = random.nextLong(9) << 50;
                    key[changed] = batch == 3 && value == 0 ? null : changed == 1 ? "k" + value : (Object) value;
                }
                rows.add(Arrays.asList(key.clone()));
                expected.putIfAbsent(rows.getLast(), expected.size());
            }
            int[] groups = new int[rows.size()];
            table.insert(Batch.ofRows(types, rows).columns(), rows.size(), groups);
            assertThat(groups).isEqualTo(rows.stream().mapToInt(expected::get).toArray());
        }
    }

    /** Enough lookups come between insertions for a ranked bitmap to stand in for the array. */
    @Property(tries = 10)
    void findsKeysThatFillLittleOfTheirRange(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        GroupHashTable table = GroupHashTable.forManyLookups(List.of(Type.BIGINT));
        GroupHashTable.Finder finder = table.finder();
        Map<Long, Integer> expected = new LinkedHashMap<>();
        for (int round = 0; round < 3; round++) {
            long[] keys = random.longs(10_000, -100_000, 100_000).toArray();
            table.insert(List.of(new LongVector(keys, null, keys.length)), keys.length, new int[keys.length]);
            LongStream.of(keys).forEach(key -> expected.putIfAbsent(key, expected.size()));
            long[] sought = LongStream.concat(
                            LongStream.range(-200_000, 200_000),
                            LongStream.of(Long.MIN_VALUE, 1L << 32, Long.MAX_VALUE))
                    .toArray();
            int[] groups = new int[sought.length];
            finder.find(List.of(new LongVector(sought, null, sought.length)), sought.length, groups);
            assertThat(groups)
                    .isEqualTo(LongStream.of(sought)
                            .mapToInt(key -> expected.getOrDefault(key, GroupHashTable.ABSENT))
                            .toArray());
        }
    }

    /** Among 400,000 keys, about 18 pairs share a 32-bit tag. */
    @Example
    void tellsApartKeysThatShareATag() {
        long[] numbers = new SplittableRandom(1).longs(400_000).toArray();
        Vector longs = new LongVector(numbers, null, numbers.length);
        Vector texts = Vector.of(
                Type.TEXT, LongStream.of(numbers).mapToObj(Long::toString).toList());
        Map.of(Type.BIGINT, longs, Type.TEXT, texts).forEach((type, keys) -> {
            GroupHashTable table = GroupHashTable.of(List.of(type));
            int[] groups = new int[keys.size()];
            table.insert(List.of(keys), keys.size(), groups);
            assertThat(groups).isEqualTo(Room.sequence(0, keys.size()));
            table.finder().find(List.of(keys), keys.size(), groups);
            assertThat(groups).isEqualTo(Room.sequence(0, keys.size()));
        });
    }

    /** Few of the strings sought are there, so after the first batch a sieve goes ahead of the index. */
    @Example
    void findsTheFewStringsThatALargeTableHas() {
        GroupHashTable table = GroupHashTable.of(List.of(Type.TEXT));
        Vector stored = Vector.of(
                Type.TEXT,
                IntStream.range(0, 50_000)
                        .mapToObj(number -> "key-" + 10 * number)
                        .toList());
        table.insert(List.of(stored), stored.size(), new int[stored.size()]);
        GroupHashTable.Finder finder = table.finder();
        Vector strings = Vector.of(
                Type.TEXT,
                IntStream.range(0, 20_000).mapToObj(number -> "key-" + number).toList());
        SplittableRandom random = new SplittableRandom(1);
        for (int batch = 0; batch < 6; batch++) {
            int[] sought = batch % 3 == 1
                    ? Room.sequence(batch * 1000, 4000)
                    : random.ints(4000, 0, 20_000).toArray();
            int[] groups = new int[sought.length];
            finder.find(List.of(strings.gather(sought, sought.length)), sought.length, groups);
            assertThat(groups)
                    .isEqualTo(IntStream.of(sought)
                            .map(number -> number % 10 == 0 ? number / 10 : GroupHashTable.ABSENT)
                            .toArray());
        }
    }

    @Example
    void doesNotFindAKeyThatOnlyWrapsAroundToAStoredOne() {
        for (long other : List.of(6L, 1_000_000L)) {
            GroupHashTable table = GroupHashTable.of(List.of(Type.BIGINT));
            int[] groups = new int[3];
            table.insert(List.of(Vector.of(Type.BIGINT, List.of(5L, other))), 2, groups);
            table.finder()
                    .find(List.of(Vector.of(Type.BIGINT, List.of(5 + (1L << 32), 5 + Long.MIN_VALUE, 5L))), 3, groups);
            assertThat(groups).containsExactly(GroupHashTable.ABSENT, GroupHashTable.ABSENT, 0);
        }
    }

    private static int[] groupsOf(Batch batch, Map<List<Object>, Integer> known) {
        return IntStream.range(0, batch.size())
                .map(row -> known.getOrDefault(RandomRows.canonical(batch.row(row)), GroupHashTable.ABSENT))
                .toArray();
    }
}
