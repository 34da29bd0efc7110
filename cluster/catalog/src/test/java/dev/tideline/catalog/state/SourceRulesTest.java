package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.TransactionStep.Advance;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.MessageTarget;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SourceRulesTest {
    private CatalogState state = CatalogState.EMPTY;

    /** Readers with old views of the source, and repeats of their commits, arrive in any order. */
    @Test
    void eachOffsetIsTakenOnceAndNoneWhilePaused() {
        long source = createSource();
        Random random = new Random(1);
        List<Advance> sent = new ArrayList<>();
        long[] next = new long[2];
        int refused = 0;
        for (int round = 0; round < 2000; round++) {
            KafkaSource seen = state.sources().source(source);
            if (random.nextInt(seen.isPaused() ? 3 : 30) == 0) {
                apply(new Command.ChangeSources(new SourceChange.SetPaused(source, !seen.isPaused())));
                continue;
            }
            int partition = random.nextInt(next.length);
            long from = seen.offsets().of(partition).offset();
            int count = 1 + random.nextInt(3);
            sent.add(new Advance(
                    source,
                    seen.generation(),
                    List.of(new Advance.Move(partition, from, TopicOffsets.Position.at(from + count))),
                    count,
                    0));
            Advance arriving = sent.get(Math.max(0, sent.size() - 1 - random.nextInt(4)));
            Advance.Move move = arriving.moves().getFirst();
            boolean isNext = !seen.isPaused()
                    && arriving.generation() == seen.generation()
                    && move.from() == next[move.partition()];
            Outcome outcome = apply(new Command.CommitTransaction(0, List.of(arriving), null));
            assertThat(outcome).isInstanceOf(isNext ? Outcome.Saved.class : Outcome.Refused.class);
            next[move.partition()] += isNext ? arriving.messages() : 0;
            refused += isNext ? 0 : 1;
        }
        assertThat(refused).isBetween(200, 1800);
        assertThat(state.sources().source(source).messages()).isEqualTo(next[0] + next[1]);
    }

    private long createSource() {
        apply(new Command.CreateTable("t", List.of(new Column("n", Type.INTEGER, true)), List.of(), 1));
        apply(new Command.ChangeSources(
                new SourceChange.CreateConnection(new KafkaConnection(0, "c", List.of("k:1"), Map.of(), List.of()))));
        SourceDefinition definition = new SourceDefinition(
                state.sources().connection("c").id(),
                "topic",
                List.of(new MessageTarget(
                        state.table("t").orElseThrow().table().id(), List.of(), MessageTarget.Keep.ALL, 0)),
                MessageTarget.Tombstones.REFUSE,
                Optional.empty(),
                "UTC",
                1);
        apply(new Command.ChangeSources(
                new SourceChange.CreateSource("s", definition, new TopicOffsets("id", Map.of()))));
        return state.sources().named("s").id();
    }

    private Outcome apply(Command command) {
        CatalogState.Step step = state.apply(command, 0);
        state = step.state();
        return step.outcome();
    }
}
