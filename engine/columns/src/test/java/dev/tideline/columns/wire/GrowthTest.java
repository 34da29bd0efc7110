package dev.tideline.columns.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Since;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two builds, each reading what the other wrote. */
class GrowthTest {
    private interface Earlier {
        enum Function {
            ABS,
            ROUND
        }

        sealed interface Step {}

        record Scan(String table, int partition) implements Step {}

        record Apply(Function function, List<Step> inputs) implements Step {}
    }

    private interface Later {
        enum Function {
            @Since(2)
            SQRT,
            ROUND,
            @WireName("ABS")
            MAGNITUDE
        }

        sealed interface Step {}

        @Since(3)
        record Sample(double share) implements Step {}

        @WireName("Apply")
        record Call(Function function, @WireName("inputs") List<Step> arguments) implements Step {}

        record Scan(
                String table,
                int partition,
                @Since(1) String filter,
                List<Long> deleted,
                @Ignorable Function hint) implements Step {}
    }

    private static final Codec<Earlier.Step> EARLIER = Codec.of(Earlier.Step.class);
    private static final Codec<Later.Step> LATER = Codec.of(Later.Step.class);
    private static final Earlier.Step OLD = new Earlier.Apply(Earlier.Function.ABS, List.of(new Earlier.Scan("t", 7)));

    private static Later.Step call(Later.Function function, String filter, Later.Function hint) {
        return new Later.Call(function, List.of(new Later.Scan("t", 7, filter, List.of(), hint)));
    }

    @Test
    void aValueThatUsesNothingNewHasTheSameBytesInBoth() {
        Later.Step same = call(Later.Function.MAGNITUDE, null, null);
        assertThat(LATER.encode(same)).isEqualTo(EARLIER.encode(OLD));
        assertThat(LATER.decode(EARLIER.encode(OLD))).isEqualTo(same);
    }

    @Test
    void anUnknownComponentConstantOrSubtypeIsRefused() {
        for (Later.Step step : List.of(
                call(Later.Function.ROUND, "x > 1", null),
                call(Later.Function.SQRT, null, null),
                new Later.Sample(0))) {
            byte[] bytes = LATER.encode(step);
            assertThat(LATER.decode(bytes)).isEqualTo(step);
            assertThatThrownBy(() -> EARLIER.decode(bytes)).isInstanceOf(UnknownTagException.class);
        }
    }

    @Test
    void aValueNeedsTheRevisionOfWhatItUses() {
        assertThat(Stream.of(
                                call(Later.Function.ROUND, null, null),
                                call(Later.Function.ROUND, "x > 1", null),
                                call(Later.Function.SQRT, "x > 1", null),
                                new Later.Sample(0))
                        .map(LATER::revisionNeeded))
                .containsExactly(0, 1, 2, 3);
    }

    @Test
    void anIgnorableComponentIsSkipped() {
        Later.Step hinted = call(Later.Function.MAGNITUDE, null, Later.Function.SQRT);
        assertThat(EARLIER.decode(LATER.encode(hinted))).isEqualTo(OLD);
        assertThat(LATER.decode(LATER.encode(hinted))).isEqualTo(hinted);
    }

    @Test
    void soIsOneThatHoldsSomethingUnknown() {
        record Before(@Ignorable Earlier.Function hint, int rows) {}
        record After(@Ignorable Later.Function hint, int rows) {}
        assertThat(reread(new After(Later.Function.SQRT, 3), After.class, Before.class))
                .isEqualTo(new Before(null, 3));
    }

    @Test
    void nothingStoredMayBeIgnorable() {
        assertThatThrownBy(() -> Codec.stored(Later.Step.class)).hasMessageContaining("hint");
    }

    @Test
    void componentsThatWereMovedOrRetypedByMistakeAreRefused() {
        record Range(long from, long to) {}
        record Moved(long to, long from) {}
        record Retyped(long from, int to) {}
        for (Class<?> mistaken : List.of(Moved.class, Retyped.class)) {
            assertThatThrownBy(() -> reread(new Range(1, 1L << 40), Range.class, mistaken))
                    .hasMessageContaining("other names or types");
        }
    }

    private record Defaults(
            boolean flag,
            double real,
            Long boxed,
            List<Long> list,
            Set<Long> set,
            Map<Long, Long> map,
            Optional<Long> maybe) {}

    @Test
    void whatLooksLikeADefaultIsKeptApartFromOne() {
        record Nothing() {}
        assertThat(reread(new Nothing(), Nothing.class, Defaults.class))
                .isEqualTo(new Defaults(false, 0, null, List.of(), Set.of(), Map.of(), Optional.empty()));
        var nearly = new Defaults(false, -0.0, 0L, null, null, null, null);
        assertThat(reread(nearly, Defaults.class, Defaults.class)).isEqualTo(nearly);
    }

    private enum Clash {
        ONE,
        @WireName("ONE")
        OTHER
    }

    @Test
    void twoNamesCannotShareATag() {
        assertThatThrownBy(() -> Codec.of(Clash.class)).hasMessageContaining("same tag");
    }

    /** No shape shows a change to the encoding itself. */
    @Test
    void theEncodingIsWhatEarlierBuildsWrote() {
        assertThat(HexFormat.of().formatHex(Codec.stored(Earlier.Step.class).encode(OLD)))
                .isEqualTo("03011ba3ee062c1334010101901c810601740effba8a");
    }

    @Test
    void aShapeGrowsOnlyByAddition() {
        TypeShape record = TypeShape.parse("m/R(Map<Long, String> a, int b)");
        assertThat(TypeShape.parse("m/R(Map<Long, String> a, int b, long c)").grewFrom(record))
                .isTrue();
        assertThat(List.of(
                        "m/R(Map<Long, String> a)",
                        "m/R(int b, Map<Long, String> a)",
                        "m/R(Map<Long, String> a, long b)",
                        "m/R(Map<Long, String> a, int c)",
                        "m/R(Map<Long, String> a, ignorable int b)"))
                .noneMatch(line -> TypeShape.parse(line).grewFrom(record));
        TypeShape choice = TypeShape.parse("m/E is one of A, C");
        assertThat(TypeShape.parse("m/E is one of A, B, C").grewFrom(choice)).isTrue();
        assertThat(TypeShape.parse("m/E is one of A, B").grewFrom(choice)).isFalse();
    }

    private static <W, R> R reread(W value, Class<W> writer, Class<R> reader) {
        return Codec.of(reader).decode(Codec.of(writer).encode(value));
    }
}
