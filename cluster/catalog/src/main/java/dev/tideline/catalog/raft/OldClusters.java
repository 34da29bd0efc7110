package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Checksummed;
import dev.tideline.catalog.copy.Tree;
import dev.tideline.transport.Calls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Asks every seed whether it knows of a cluster or holds the data of one, by way of the tree. A silent seed's children are asked in its place. */
final class OldClusters {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final byte[] QUESTION = Checksummed.encode(RaftMessage.CODEC, new RaftMessage.AskForCluster());

    private final Calls calls;
    private final Tree seeds;
    private final boolean holdsData;

    OldClusters(Calls calls, VoterSettings settings) {
        this.calls = calls;
        this.holdsData = settings.holdsData();
        this.seeds =
                new Tree(IntStream.range(0, settings.founders().size()).boxed().toList(), settings.seeds());
    }

    boolean anySeedKnowsOne() {
        return holdsData || anyKnowsOne(seeds.near()).join();
    }

    CompletableFuture<Boolean> oneIsKnownBelow(int node) {
        return anyKnowsOne(seeds.farChildren(node));
    }

    private CompletableFuture<Boolean> anyKnowsOne(List<Integer> nodes) {
        return nodes.stream()
                .map(node -> calls.call(node, QUESTION, seeds.patience(node, TIMEOUT))
                        .thenApply(reply ->
                                Checksummed.decode(RaftMessage.REPLIES, reply).body().length > 0)
                        .exceptionallyCompose(_ -> oneIsKnownBelow(node)))
                .reduce(
                        CompletableFuture.completedFuture(false),
                        (one, other) -> one.thenCombine(other, Boolean::logicalOr));
    }
}
