package dev.tideline.server.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ParallelEncoderTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.DOUBLE, Type.TIMESTAMP);
    private static final List<Column> COLUMNS =
            TYPES.stream().map(type -> new Column("v", type, true)).toList();

    @Property(tries = 12)
    void onceDrainedItHasWrittenWhatOneThreadWould(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean binary = random.nextBoolean();
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        ByteArrayOutputStream actual = new ByteArrayOutputStream();
        MessageWriter alone = new MessageWriter(expected);
        MessageWriter shared = new MessageWriter(actual);
        Consumer<Batch> plain = encoder(alone, binary);
        int permits = random.nextInt(12);
        Semaphore parts = new Semaphore(permits);

        try (ParallelEncoder parallel =
                new ParallelEncoder(shared, COLUMNS, encoder(shared, binary), out -> encoder(out, binary), parts)) {
            for (int size : new int[] {20_000, 4096, 1, 4097, random.nextInt(10_000), random.nextInt(10_000)}) {
                Batch batch = rows(random, size, random.nextBoolean() ? 20 : 600);
                plain.accept(batch);
                parallel.write(batch);
            }
            parallel.drain();
        }

        alone.flush();
        shared.flush();
        assertThat(Arrays.mismatch(actual.toByteArray(), expected.toByteArray()))
                .isEqualTo(-1);
        assertThat(parts.availablePermits()).isEqualTo(permits);
    }

    @Example
    void noRowFollowsABatchThatCouldNotBeEncoded() {
        SplittableRandom random = new SplittableRandom(1);
        Batch usual = rows(random, 2000, 20);
        Batch failing = rows(random, 2001, 20);
        ByteArrayOutputStream actual = new ByteArrayOutputStream();
        MessageWriter out = new MessageWriter(actual);
        AtomicInteger ownBatches = new AtomicInteger();
        ParallelEncoder parallel = new ParallelEncoder(
                out,
                COLUMNS,
                _ -> ownBatches.incrementAndGet(),
                part -> batch -> {
                    if (batch.size() == failing.size()) {
                        throw new IllegalStateException("no room");
                    }
                    encoder(part, false).accept(batch);
                },
                new Semaphore(8));

        assertThatThrownBy(() -> {
                    List.of(usual, failing, usual, usual).forEach(parallel::write);
                    parallel.drain();
                })
                .hasMessage("no room");
        parallel.drain();
        out.flush();

        assertThat(ownBatches).hasValue(1);
        assertThat(actual.size()).isZero();
    }

    private static Consumer<Batch> encoder(MessageWriter out, boolean binary) {
        return new RowEncoder(out, COLUMNS, new FormatCodes(new boolean[] {binary}), Zone.UTC)::write;
    }

    private static Batch rows(SplittableRandom random, int size, int longestText) {
        return Batch.ofRows(
                TYPES,
                Stream.generate(() -> Arrays.<Object>asList(
                                random.nextLong() >> random.nextInt(64),
                                random.nextInt(9) == 0 ? null : "x".repeat(random.nextInt(longestText)),
                                random.nextDouble(),
                                random.nextLong(1L << 52)))
                        .limit(size)
                        .toList());
    }
}
