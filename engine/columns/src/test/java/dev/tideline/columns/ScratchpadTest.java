package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ScratchpadTest {
    @Test
    void anArrayIsLentAgainOnlyOnceItsScratchpadHasClosed() {
        try (Scratchpad outer = Scratchpad.open()) {
            long[] kept = outer.longs(100);
            long[] passing;
            try (Scratchpad inner = Scratchpad.open()) {
                passing = inner.longs(100);
            }
            assertThat(passing).isNotSameAs(kept);
            assertThat(outer.longs(100)).isSameAs(passing);
        }
    }

    @Test
    void aLastingVectorSurvivesTheNextUse() {
        Vector lasting;
        try (Scratchpad scratchpad = Scratchpad.open()) {
            long[] values = scratchpad.longs(100);
            Arrays.fill(values, 7);
            lasting = scratchpad.lasting(new LongVector(values, null, 100));
        }
        try (Scratchpad scratchpad = Scratchpad.open()) {
            Arrays.fill(scratchpad.longs(100), 8);
        }
        assertThat(lasting.get(99)).isEqualTo(7L);
    }

    @Test
    void aSinkThatKeepsBatchesGetsArraysOfItsOwn() {
        Sink keeping = Sink.of(_ -> {}, () -> {});
        assertThat(firstArray(keeping)).isNotSameAs(firstArray(keeping));
        assertThat(firstArray(Sink.keepingNothing(keeping))).isSameAs(firstArray(Sink.keepingNothing(keeping)));
    }

    private static long[] firstArray(Sink sink) {
        try (Scratchpad scratchpad = Scratchpad.openFor(sink)) {
            return scratchpad.longs(100);
        }
    }
}
