package dev.tideline.catalog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.catalog.copy.Checksummed;
import dev.tideline.catalog.copy.Tree;
import dev.tideline.transport.Calls;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Asks every seed whether it knows of a cluster, by way of the tree. A silent seed's children are asked in its place. */
final class SeedSurvey {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final byte[] QUESTION = Checksummed.encode(RaftMessage.CODEC, new RaftMessage.AskForCluster());

    /** @param objection why no cluster may be founded, from the first seed that gave a reason */
    record Result(Optional<String> objection, List<Integer> silentFounders) {}

    private final Calls calls;
    private final Tree seeds;

    SeedSurvey(Calls calls, VoterSettings settings) {
        this.calls = calls;
        this.seeds =
                new Tree(IntStream.range(0, settings.founders().size()).boxed().toList(), settings.seeds());
    }

    List<Integer> founders() {
        return seeds.voters();
    }

    /** Blocks. */
    Result askAll() {
        Set<Integer> silent = ConcurrentHashMap.newKeySet();
        Optional<String> objection = ask(seeds.near(), silent::add).join();
        return new Result(
                objection, founders().stream().filter(silent::contains).toList());
    }

    CompletableFuture<Optional<String>> askBelow(int node) {
        return ask(seeds.farChildren(node), _ -> {});
    }

    private CompletableFuture<Optional<String>> ask(List<Integer> nodes, IntConsumer onSilence) {
        return nodes.stream()
                .map(node -> calls.call(node, QUESTION, seeds.patience(node, TIMEOUT))
                        .thenApply(reply -> Checksummed.decode(RaftMessage.REPLIES, reply))
                        .thenApply(reply ->
                                Optional.of(new String(reply.body(), UTF_8)).filter(text -> !text.isEmpty()))
                        .exceptionallyCompose(_ -> {
                            onSilence.accept(node);
                            return askBelow(node);
                        }))
                .reduce(
                        CompletableFuture.completedFuture(Optional.empty()),
                        (one, other) -> one.thenCombine(other, (first, second) -> first.or(() -> second)));
    }
}
