package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Optional;

/** Work that only an administrator may ask for. It is part of no transaction, and its rows report what it did. */
public sealed interface OperatorTask {
    List<Column> columns();

    /** {@code SALVAGE TABLE t [ACCEPT LOSS]}. */
    record SalvageTable(String table, boolean acceptsLoss) implements OperatorTask {
        @Override
        public List<Column> columns() {
            return List.of(
                    number("segment"),
                    new Column("partition_id", Type.BIGINT, true),
                    number("rows_left"),
                    number("rows_lost"));
        }
    }

    /** It names a location. Most give a row for each backup that they are about. */
    sealed interface OnBackups extends OperatorTask {
        String location();

        @Override
        default List<Column> columns() {
            return List.of(
                    number("backup"),
                    new Column("as_of", Type.TIMESTAMPTZ, false),
                    number("commit"),
                    number("tables"),
                    number("row_count"),
                    number("bytes"),
                    number("copied_bytes"));
        }
    }

    record BackUp(String location) implements OnBackups {}

    record ShowBackups(String location) implements OnBackups {}

    /** Without a number, the latest. */
    record VerifyBackup(Optional<Integer> number, String location) implements OnBackups {}

    record RestoreBackup(Optional<Integer> number, String location) implements OnBackups {}

    /** The latest {@code kept} stay whatever their age. */
    record ExpireBackups(String location, int kept, Optional<Interval> olderThan) implements OnBackups {
        @Override
        public List<Column> columns() {
            return List.of(number("backups_expired"), number("files_deleted"), number("bytes_freed"));
        }
    }

    private static Column number(String name) {
        return new Column(name, Type.BIGINT, false);
    }
}
