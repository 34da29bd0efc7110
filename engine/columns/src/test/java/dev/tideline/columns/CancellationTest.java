package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class CancellationTest {
    private record Checked(int value) {
        @Override
        public int value() {
            Cancellation.check();
            return value;
        }
    }

    @Test
    void aCancelInsideARecordPatternIsStillACancel() {
        Object checked = new Checked(1);
        assertThatThrownBy(() -> Cancellation.call(
                        Cancellation.when(() -> true), () -> checked instanceof Checked(int value) ? value : 0))
                .isInstanceOf(SqlException.class)
                .hasMessage("The query has ended.");
    }
}
