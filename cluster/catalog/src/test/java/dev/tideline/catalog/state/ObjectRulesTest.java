package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Privilege;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ObjectRulesTest {
    private static final Rights ADMIN = new Rights("tideline", 0, Optional.empty(), true, List.of());
    private static final List<Column> COLUMNS = List.of(new Column("x", Type.INTEGER, true));

    private History history = History.EMPTY;

    @Test
    void anImageKeepsSchemasGrantsGroupsAndAlterations() {
        long ada = run(ADMIN, new Command.ChangeUsers(new Users.Create("ada", Optional.empty(), List.of())));
        long team = run(ADMIN, new Command.ChangeUsers(new Users.Create("team", Optional.empty(), List.of())));
        run(ADMIN, new Command.ChangeUsers(new Users.Join(List.of("ada"), List.of("team"), true)));
        change(new ObjectChange.CreateSchema("s", team));
        long table = run(ADMIN, new Command.CreateTable("t", COLUMNS, List.of(), 1));
        change(new ObjectChange.Rename(table, "s.u"));
        change(new ObjectChange.AddColumn(table, 1, new Column("y", Type.TEXT, false), Optional.of("old")));
        change(new ObjectChange.WidenColumn(table, 0, Type.INTEGER, Type.DOUBLE, 0, 2));
        change(new ObjectChange.Comment(table, 2, Optional.of("wider")));
        change(new ObjectChange.SetGrants(List.of(table), List.of(new Details.Grant(team, Privilege.INSERT)), true));

        CatalogState restored = Image.decode(Image.encode(history)).state();
        Directory directory = restored.directory();
        CatalogObject relation = directory.relation("s.u").orElseThrow();
        assertThat(restored.registry).isEqualTo(history.state().registry);
        assertThat(directory.definition(relation))
                .isEqualTo(history.state().directory().definition(relation));
        assertThat(directory.definition(relation).visibleOrdinals()).containsExactly(2, 1);
        assertThat(directory.details(relation).comments()).isEqualTo(Map.of(2, "wider"));
        assertThat(relation.privileges())
                .filteredOn(privilege -> directory.permissionsOf(ada).has(privilege, relation))
                .containsExactly(Privilege.INSERT);
    }

    @Test
    void aDroppedDefaultsTermGoesWithTheLoadIdsThatNeedIt() {
        long table = run(ADMIN, new Command.CreateTable("t", COLUMNS, List.of(), 1));
        change(new ObjectChange.AddColumn(table, 1, new Column("pin", Type.TEXT, true), Optional.empty()));
        change(new ObjectChange.DropColumn(table, 1, false, false, 4711));
        long week = Duration.ofDays(7).toMillis();
        assertThat(Leftovers.erasure(
                        history.state().apply(new Command.Nothing(), week).state(), List.of()))
                .isEmpty();

        CatalogState later = history.state()
                .apply(new Command.EraseLeftovers(List.of(), 0), 2 * week)
                .state();
        assertThat(later.table(table).orElseThrow().table().alterations().getLast())
                .as("after the command of an earlier release")
                .isEqualTo(new Alteration.Dropped(1, 0, false, 4711, 0));
        CatalogState erased = later.apply(Leftovers.erasure(later, List.of()).orElseThrow(), 2 * week)
                .state();
        assertThat(erased.table(table).orElseThrow().table().alterations().getLast())
                .isEqualTo(new Alteration.Dropped(1, 0, false, 0, 0));
    }

    @Test
    void theLogOfAnEarlierReleaseHeedsNoOwners() {
        long ada = run(
                Rights.OPERATOR,
                new Command.ChangeUsers(new Users.Create("ada", Optional.empty(), List.of(User.Role.WRITER))));
        Rights asLogged = new Rights("ada", ada, Optional.of(User.Role.WRITER));
        run(Rights.OPERATOR, new Command.CreateTable("theirs", COLUMNS, List.of(), 1));
        run(asLogged, new Command.DropTable("theirs"));
        run(asLogged, new Command.CreateTable("hers", COLUMNS, List.of(), 1));
        run(Rights.OPERATOR, new Command.ChangeUsers(new Users.Drop(List.of("ada"), false)));
        assertThat(history.state().registry).isEqualTo(Registry.EMPTY);
        assertThat(history.state().snapshot().tables()).containsOnlyKeys("hers");
    }

    private void change(ObjectChange change) {
        run(ADMIN, new Command.ChangeObjects(change));
    }

    /** Returns the version, which is the id of whatever it made. */
    private long run(Rights rights, Command command) {
        Entry entry = Entry.of(new Command.OnBehalf(rights, command), history.version())
                .getFirst();
        history = history.apply(entry);
        return history.outcome(entry.id()).orElseThrow().orThrow().version();
    }
}
