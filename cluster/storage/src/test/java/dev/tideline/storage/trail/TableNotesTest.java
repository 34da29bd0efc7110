package dev.tideline.storage.trail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableNotesTest {
    private static final Column ID = new Column("id", Type.BIGINT, true);
    private static final List<Column> BOTH = List.of(ID, new Column("pin", Type.TEXT, true));
    private static final Table ADDED = added("secret", 77);
    private static final Table ERASED = dropped(ADDED, 0).withoutDroppedValues();

    @Test
    void theyTellAddedColumnsApartWithoutTheirValues() {
        TableNotes notes = TableNotes.of(ADDED, List.of());
        assertThat(notes.toString()).doesNotContain("secret");
        assertThat(notes.columnsSharedWith(ADDED)).isEqualTo(2);
        assertThat(notes.columnsSharedWith(ERASED)).isEqualTo(2);
        assertThat(notes.columnsSharedWith(added("other", 78))).isEqualTo(1);
        assertThat(notes.columnsSharedWith(added("other", 0))).isEqualTo(1);
        assertThat(notes.erasesColumnOf(ADDED, false)).isFalse();
    }

    @Test
    void soTheyDoTheColumnsOfEarlierReleases() {
        Table earlier = added("secret", 0);
        var ofRevision9 = new TableNotes(1, earlier.alterations(), List.of(Type.TEXT), List.of(), false);
        var ofRevision13 =
                new TableNotes(1, List.of(new Alteration.Added(1, 3444275623L)), List.of(Type.TEXT), List.of(), true);
        for (TableNotes each : List.of(ofRevision9, ofRevision13, TableNotes.of(earlier, List.of()))) {
            assertThat(each.columnsSharedWith(earlier)).isEqualTo(2);
            assertThat(each.columnsSharedWith(dropped(earlier, 0).withoutDroppedValues()))
                    .isEqualTo(2);
            assertThat(each.columnsSharedWith(added("other", 78))).isEqualTo(1);
            assertThat(each.erasesColumnOf(earlier, false)).isFalse();
        }
        assertThat(ofRevision9.columnsSharedWith(added("other", 0))).isEqualTo(1);
        assertThat(ofRevision13.columnsSharedWith(added("other", 0))).isEqualTo(1);
    }

    @Test
    void aNoteIsTheSameWhateverTheDefaults() {
        for (long id : List.of(0L, 77L)) {
            assertThat(TableNotes.of(added("4711", id), List.of()))
                    .isEqualTo(TableNotes.of(added("0815", id), List.of()))
                    .isEqualTo(TableNotes.of(added("a longer secret", id), List.of()));
        }
        assertThat(TableNotes.of(dropped(ADDED, 4711), List.of()))
                .isEqualTo(TableNotes.of(dropped(ADDED, 815), List.of()));
    }

    @Test
    void aMergeThatLackedTheValueGivesNoRowsToATableThatNeedsIt() {
        TableNotes notes = TableNotes.of(ERASED, List.of());
        assertThat(notes.erasesColumnOf(ADDED, false)).isTrue();
        assertThat(notes.erasesColumnOf(ERASED, false)).isFalse();
    }

    @Test
    void anAddedColumnIsStillItselfWhenItsTypeHasChangedInPlace() {
        Table narrow = new Table(1, "t", List.of(ID), List.of(), 1)
                .withColumns(List.of(ID, new Column("n", Type.INTEGER, true)), new Alteration.Added(1, null));
        Table wide = narrow.withColumns(List.of(ID, new Column("n", Type.BIGINT, true)));
        assertThat(TableNotes.of(wide, List.of()).columnsSharedWith(narrow)).isEqualTo(2);
        assertThat(TableNotes.of(narrow, List.of()).columnsSharedWith(wide)).isEqualTo(2);
    }

    private static Table dropped(Table table, long defaultTerm) {
        return table.withColumns(BOTH, new Alteration.Dropped(1, 0, false, defaultTerm, 0));
    }

    private static Table added(String value, long id) {
        return new Table(1, "t", List.of(ID), List.of(), 1).withColumns(BOTH, new Alteration.Added(1, value, id));
    }
}
