package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.wire.Dialects;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Revision 14 changed what a policy holds up. Until a node has it, an entry is from an older log, and does what it did then. */
class PolicyReplayTest {
    private static final Column REGION = new Column("region", Type.TEXT, true);

    private CatalogState state = CatalogState.EMPTY;

    @BeforeEach
    void aPolicyReadsAnotherTable() {
        run(new Command.Found(
                1,
                IntStream.range(0, 5)
                        .mapToObj(node -> new Member(node, "host", node, true).withRevision(13))
                        .toList()));
        run(new Command.ChangeUsers(new Users.SetLimit(Limit.Kind.KEEP_HISTORY, Optional.empty(), Optional.of(3600))));
        Stream.of("docs", "entitlements", "ledger")
                .forEach(name -> run(new Command.CreateTable(name, List.of(REGION), List.of(), 1)));
        StoredView condition = new StoredView(
                        "", "", List.of(), List.of(), List.of(), Dialects.CURRENT, Optional.empty())
                .withSources(Stream.of("docs", "entitlements")
                        .map(name ->
                                ViewSource.of(name, id(name), state.directory().definition(table(name)), _ -> true))
                        .toList());
        run(new Command.ChangeObjects(new ObjectChange.CreatePolicy(
                id("docs"),
                new Policy(
                        "own",
                        Optional.empty(),
                        false,
                        List.of(Grantees.PUBLIC),
                        Optional.of(condition),
                        Optional.empty()))));
    }

    @Test
    void aConversionThatWasSavedIsSavedAgain() {
        run(new Command.ChangeObjects(
                new ObjectChange.AddColumn(id("entitlements"), 1, REGION.named("converted"), Optional.empty())));
        Command convert = new Command.ChangeObjects(new ObjectChange.ReplaceColumn(id("entitlements"), 0, 1));

        assertThat(state.apply(convert, 0).outcome()).isInstanceOf(Outcome.Saved.class);
        run(new Command.SetRevision(0, 14));
        assertThat(state.apply(convert, 0).outcome()).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void aDropThatWasRefusedIsRefusedAgain() {
        long docs = id("docs");
        run(new Command.DropTable(List.of("docs", "entitlements"), false, false));
        run(new Command.ChangeObjects(new ObjectChange.Undrop(docs, "docs")));
        Command drop = new Command.DropTable(List.of("ledger"), false, false);
        Command cascade = new Command.DropTable(List.of("ledger"), false, true);

        assertThat(state.apply(drop, 0).outcome()).isInstanceOf(Outcome.Refused.class);
        assertThat(policiesAfter(cascade)).isEmpty();
        run(new Command.SetRevision(0, 14));
        assertThat(state.apply(drop, 0).outcome()).isInstanceOf(Outcome.Saved.class);
        assertThat(policiesAfter(cascade)).hasSize(1);
    }

    private List<Policy> policiesAfter(Command command) {
        return state.apply(command, 0)
                .state()
                .directory()
                .details(table("docs"))
                .guards()
                .policies();
    }

    private CatalogObject table(String name) {
        return state.directory().relation(name).orElseThrow();
    }

    private long id(String name) {
        return table(name).id();
    }

    private void run(Command command) {
        CatalogState.Step step = state.apply(command, 0);
        step.outcome().orThrow();
        state = step.state();
    }
}
