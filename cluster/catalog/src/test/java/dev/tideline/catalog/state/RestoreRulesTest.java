package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreRulesTest {
    private static final long DAY = Duration.ofDays(1).toMillis();

    /** A spare cluster may have stood empty for longer than the lost one had run, or for less. */
    @ParameterizedTest
    @CsvSource({"1, 30", "30, 1"})
    void loadIdsKeepTheirAge(long backupDays, long spareDays) {
        History lost = after(History.EMPTY, new Command.CommitTransaction(0, List.of(), "load"), backupDays * DAY);
        History spare = after(History.EMPTY, new Command.BeginUpload(0), spareDays * DAY);
        var restore = new Command.Restore(
                1, 1, PortableCatalog.encode(PortableCatalog.of(lost.state()), table -> table), true);

        History restored = History.decode(after(spare, new Command.OnBehalf(Rights.OPERATOR, restore), spareDays * DAY)
                .encode());

        assertThat(after(restored, new Command.Nothing(), (spareDays + 7) * DAY)
                        .state()
                        .hasLoad("load"))
                .isTrue();
        assertThat(after(restored, new Command.Nothing(), (spareDays + 9) * DAY)
                        .state()
                        .hasLoad("load"))
                .isFalse();
    }

    /** Entries that 55de217c logged are replayed as it ran them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTableDroppedByTheNextCommitIsKept(boolean keepsPast) {
        var create = new Command.CreateTable("t", List.of(new Column("id", Type.BIGINT, true)), List.of(), 1);
        var keep = new Users.SetLimit(Limit.Kind.KEEP_HISTORY, Optional.empty(), Optional.of(3600));
        History lost = after(after(History.EMPTY, create, 0), new Command.ChangeUsers(keep), 0);
        var restore = new Command.Restore(
                1, 1, PortableCatalog.encode(PortableCatalog.of(lost.state()), table -> table), keepsPast);
        History spare = after(History.EMPTY, new Command.BeginUpload(0), DAY);
        History restored = after(spare, new Command.OnBehalf(Rights.OPERATOR, restore), DAY);

        CatalogState dropped = after(restored, new Command.DropTable("t"), DAY).state();

        assertThat(dropped.directory().droppedTables()).hasSize(keepsPast ? 1 : 0);
    }

    private static History after(History history, Command command, long clockMillis) {
        return history.apply(Entry.of(command, history.version()).getFirst().stamped(clockMillis, null));
    }
}
