package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.SqlState;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A gateway may stand still for any time between its last check and the log. */
class RightsTest {
    private static final Users.Change CREATE = new Users.Create("ada", Optional.empty(), List.of(Role.WRITER));

    private CatalogState state = CatalogState.EMPTY;

    @Test
    void theCatalogItselfRefusesWhatItsUserMayNoLongerDo() {
        long id = change(CREATE).orThrow().version();
        var asWriter = new Rights("ada", id, Optional.of(Role.WRITER));
        var asHerself = new Rights("ada", id, Optional.empty());
        assertThat(ask(asWriter)).isInstanceOf(Outcome.Saved.class);

        change(new Users.Grant(List.of("ada"), List.of(Role.WRITER), false));
        assertThat(ask(asWriter.and(asHerself))).extracting("state").isEqualTo(SqlState.NO_PRIVILEGE);
        assertThat(ask(asHerself)).isInstanceOf(Outcome.Saved.class);

        change(new Users.Drop(List.of("ada"), false));
        change(CREATE);
        assertThat(ask(asHerself)).extracting("state").isEqualTo(SqlState.NO_PRIVILEGE);
    }

    private Outcome ask(Rights rights) {
        return run(new Command.OnBehalf(rights, new Command.Nothing()));
    }

    private Outcome change(Users.Change change) {
        return run(new Command.ChangeUsers(change));
    }

    private Outcome run(Command command) {
        CatalogState.Step step = state.apply(command, 0);
        state = step.state();
        return step.outcome();
    }
}
