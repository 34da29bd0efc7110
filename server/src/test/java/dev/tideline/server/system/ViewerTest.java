package dev.tideline.server.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.table.RelationName;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.SearchPath;
import dev.tideline.server.access.TemporarySchemaNames;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Names in a session that has a temporary schema. */
class ViewerTest {
    private static final String SCHEMA = TemporarySchemaNames.draw(0, 1);

    @Test
    void aSystemTableIsFoundWithoutTheCatalog() {
        Viewer viewer = viewerOf(() -> {
            throw new AssertionError("it took a snapshot");
        });
        assertThat(viewer.resolve("system.nodes")).contains(new RelationName("system", "nodes"));
    }

    @Test
    void noNameIsSoughtInASchemaThatWasGivenUp() {
        CatalogState state = CatalogState.EMPTY
                .apply(new Command.Found(1, List.of(new Member(0, "127.0.0.1", 1, true))), 0)
                .state()
                .apply(new Command.EndSessions(0), 0)
                .state();
        Viewer viewer = viewerOf(() -> state);
        for (String name : List.of("t", "pg_class", "pg_temp.t", SCHEMA + ".t")) {
            assertThatThrownBy(() -> viewer.resolve(name)).hasMessageContaining("DISCARD TEMP");
            assertThatThrownBy(() -> viewer.schemasOf(name)).hasMessageContaining("DISCARD TEMP");
        }
        assertThat(viewer.schemasOf("public.t")).containsExactly("public");
    }

    private static Viewer viewerOf(StateSource state) {
        return new Viewer(state, Account.BUILT_IN, new SearchPath(List.of("public"), Optional.of(SCHEMA)), Map::of);
    }
}
