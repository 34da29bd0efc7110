package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two users, one table and one load id. */
class LoadClaimsTest {
    private static final List<String> TABLE = List.of("t");

    private CatalogState state = CatalogState.EMPTY;
    private long ann;
    private long bob;

    @BeforeEach
    void found() {
        run(new Command.Found(1, List.of(new Member(0, "host", 1, true)))).orThrow();
        run(new Command.CreateTable("t", List.of(new Column("n", Type.BIGINT, true)), List.of(), 1));
        ann = createUser("ann");
        bob = createUser("bob");
    }

    @Test
    void ofTwoThatRaceTheCatalogSavesOne() {
        Command first = load("id", ann);
        Command second = load("id", bob);
        assertThat(run(first).orThrow().repeat()).isFalse();
        assertThat(run(second))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.state()).isEqualTo(SqlState.CONCURRENT_CHANGE));
        assertThat(run(first).orThrow().repeat()).isTrue();
    }

    @Test
    void aLoadUnderADerivedIdClaimsTheOneThatWasGiven() {
        run(load(LoadScope.derived("id", 1), ann)).orThrow();
        assertThat(LoadClaims.takenFrom(scope("id", bob), TABLE, state)).contains("t");
    }

    @Test
    void whatAnEarlierBuildSavedIsFoundWithoutAClaim() {
        run(new Command.SetRevision(0, LoadClaims.REVISION - 1)).orThrow();
        assertThat(scope("id", ann).claiming(TABLE, state).claims()).isEmpty();
        run(load("id", ann)).orThrow();
        for (int more : new int[] {0, LoadIds.IDS_PER_PACK}) {
            for (int n = 0; n < more; n++) {
                run(load("id " + n, bob)).orThrow();
            }
            assertThat(LoadClaims.takenFrom(scope("id", bob), TABLE, state)).contains("t");
            assertThat(LoadClaims.takenFrom(scope("other", bob), TABLE, state)).isEmpty();
        }
    }

    private static LoadScope scope(String id, long user) {
        return new LoadScope(id, user, List.of(LoadScope.table("t")));
    }

    private Command load(String id, long user) {
        return new Command.CommitTransaction(
                0, List.of(), scope(id, user).claiming(TABLE, state).encode());
    }

    private long createUser(String name) {
        run(new Command.ChangeUsers(new Users.Create(name, Optional.empty(), List.of(User.Role.ADMIN))))
                .orThrow();
        return state.users().find(name).orElseThrow().id();
    }

    private Outcome run(Command command) {
        CatalogState.Step step = state.apply(command, 0);
        state = step.state();
        return step.outcome();
    }
}
