package dev.tideline.storage.trail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** It is in this module for the sake of {@link KnownIssue}. */
class GuessedDefaultTest {
    private static final Column ID = new Column("id", Type.BIGINT, true);

    @Test
    @KnownIssue(name = "note-gives-away-a-short-default", failsWith = "[4711L]")
    void aNoteDoesNotSingleOutADefault() {
        TableNotes kept = TableNotes.of(withPin(4711), List.of());
        assertThat(LongStream.range(0, 10_000)
                        .filter(guess ->
                                TableNotes.of(withPin(guess), List.of()).equals(kept))
                        .boxed()
                        .toList())
                .isNotEqualTo(List.of(4711L));
    }

    private static Table withPin(long pin) {
        return new Table(1, "t", List.of(ID), List.of(), 1)
                .withColumns(List.of(ID, new Column("pin", Type.BIGINT, true)), new Alteration.Added(1, pin));
    }
}
