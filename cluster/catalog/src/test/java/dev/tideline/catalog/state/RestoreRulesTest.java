package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreRulesTest {
    private static final long DAY = Duration.ofDays(1).toMillis();

    /** A spare cluster may have stood empty for longer than the lost one had run, or for less. */
    @ParameterizedTest
    @CsvSource({"1, 30", "30, 1"})
    void loadIdsKeepTheirAge(long backupDays, long spareDays) {
        History lost = after(History.EMPTY, new Command.CommitTransaction(0, List.of(), "load"), backupDays * DAY);
        History spare = after(History.EMPTY, new Command.BeginUpload(0), spareDays * DAY);
        var restore =
                new Command.Restore(1, 1, PortableCatalog.encode(PortableCatalog.of(lost.state()), table -> table));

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

    private static History after(History history, Command command, long clockMillis) {
        return history.apply(Entry.of(command, history.version()).getFirst().stamped(clockMillis, null));
    }
}
