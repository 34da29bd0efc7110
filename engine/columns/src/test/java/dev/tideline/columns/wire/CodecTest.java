package dev.tideline.columns.wire;

import static dev.tideline.columns.RandomRows.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RandomRows;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CodecTest {
    private sealed interface Tree {}

    private enum Bare implements Tree {
        STUMP,
        LOG
    }

    private record Leaf(Object value) implements Tree {}

    private record Branch(List<Tree> children) implements Tree {}

    private record Everything(
            boolean flag,
            byte tiny,
            int small,
            long large,
            double real,
            Integer absent,
            String text,
            Optional<Tree> tree,
            Map<String, Set<Long>> map,
            BitSet bits,
            byte[] bytes,
            int[] ints,
            long[] longs,
            Batch batch) {}

    private record Unsupported(List<Unsupported> more, Thread thread) {}

    private static final Codec<Everything> CODEC = Codec.of(Everything.class);
    private static final Codec<Batch> BATCHES = Codec.of(Batch.class);

    @Property(tries = 50)
    void everyShapeComesBack(@ForAll Random random) {
        Everything sent = everything(random, new Batch(7, List.of()));
        assertThat(CODEC.decode(CODEC.encode(sent))).usingRecursiveComparison().isEqualTo(sent);
    }

    @Property(tries = 100)
    void longAndShortArraysComeBackInTheirPlaces(@ForAll Random random) {
        record Part(byte[] first, byte[] second, int number) {}
        record Parts(List<Part> parts) {}
        Supplier<byte[]> array = () -> {
            byte[] bytes = new byte[random.nextInt(random.nextBoolean() ? 10 : 10_000)];
            random.nextBytes(bytes);
            return bytes;
        };
        Parts sent = new Parts(Stream.generate(() -> new Part(array.get(), array.get(), random.nextInt(2)))
                .limit(random.nextInt(5))
                .toList());
        Codec<Parts> codec = Codec.of(Parts.class);
        assertThat(codec.decode(codec.encode(sent))).usingRecursiveComparison().isEqualTo(sent);
    }

    @Property(tries = 300)
    void batchesComeBack(@ForAll Random random) {
        Batch sent = RandomRows.batch(random, random.nextInt(200));
        assertThat(rows(List.of(BATCHES.decode(BATCHES.encode(sent))))).isEqualTo(rows(List.of(sent)));
    }

    @Test
    void aStoredValueOfAnotherVersionIsRefusedByName() {
        Codec<String> stored = Codec.stored(String.class);
        byte[] bytes = stored.encode("kept");
        assertThat(stored.decode(bytes)).isEqualTo("kept");
        bytes[0] = 99;
        assertThatThrownBy(() -> stored.decode(bytes))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("format 99");
    }

    private record Made(String name) {}

    private record Dropped(String name) {}

    @Test
    void aStoredValueNeverPassesForOneOfAnotherShape() {
        byte[] bytes = Codec.stored(Made.class).encode(new Made("t"));
        assertThatThrownBy(() -> Codec.stored(Dropped.class).decode(bytes)).isInstanceOf(MalformedException.class);
    }

    @Test
    void onlyTheStringsInUseTravel() {
        Vector names = Vector.of(
                Type.TEXT,
                IntStream.range(0, 10_000).mapToObj(i -> "customer-" + i).toList());
        assertThat(BATCHES.encode(new Batch(3, List.of(names.gather(new int[] {7, 7, 9000}, 3)))).length)
                .isLessThan(50);
    }

    @Property(tries = 20)
    void aWrongLengthIsMalformed(@ForAll Random random) {
        byte[] bytes = CODEC.encode(everything(random, RandomRows.batch(random, 5)));
        IntStream.rangeClosed(0, bytes.length + 1)
                .filter(length -> length != bytes.length)
                .forEach(length -> assertThatThrownBy(() -> CODEC.decode(Arrays.copyOf(bytes, length)))
                        .isInstanceOf(MalformedException.class));
    }

    @Property(tries = 5000)
    void damageIsMalformedOrGivesUsableRows(@ForAll Random random) {
        byte[] bytes = CODEC.encode(everything(random, RandomRows.batch(random, 5)));
        int from = random.nextInt(bytes.length);
        Arrays.fill(bytes, from, Math.min(bytes.length, from + 1 + random.nextInt(4)), (byte) random.nextInt());
        try {
            Everything received = CODEC.decode(bytes);
            if (received != null
                    && received.batch() != null
                    && !received.batch().columns().isEmpty()) {
                assertThat(rows(List.of(received.batch())))
                        .hasSize(received.batch().size());
            }
        } catch (MalformedException _) {
            // Any other exception fails the test.
        }
    }

    @Test
    void endlessNestingIsMalformed() {
        Codec<Tree> codec = Codec.of(Tree.class);
        byte[] level = codec.encode(new Branch(Arrays.asList((Tree) null)));
        // Without the null child and the signature.
        int open = level.length - 4;
        byte[] bytes = new byte[1_000_000];
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] = level[at % open];
        }
        assertThatThrownBy(() -> codec.decode(bytes))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("nested");
    }

    @Test
    void anUnsupportedTypeIsRefusedEveryTime() {
        assertThatThrownBy(() -> Codec.of(Unsupported.class)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> Codec.of(Unsupported.class)).isInstanceOf(IllegalArgumentException.class);
    }

    private static Everything everything(Random random, Batch batch) {
        Tree leaves = new Branch(List.of(
                new Leaf(random.nextLong()),
                new Leaf(-0.0),
                new Leaf("é"),
                new Leaf(BigInteger.TEN.pow(30).negate()),
                new Leaf(null)));
        return new Everything(
                random.nextBoolean(),
                (byte) random.nextInt(),
                random.nextInt(),
                Long.MIN_VALUE,
                random.nextGaussian(),
                null,
                "tide",
                Optional.of(new Branch(Arrays.asList(Bare.LOG, null, leaves))),
                Map.of("a", Set.of(1L, -2L)),
                BitSet.valueOf(new long[] {random.nextLong()}),
                new byte[] {1, -2},
                random.ints(random.nextInt(12)).toArray(),
                random.longs(random.nextInt(12)).toArray(),
                batch);
    }
}
