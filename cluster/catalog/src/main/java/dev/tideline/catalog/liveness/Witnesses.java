package dev.tideline.catalog.liveness;

import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Lane;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Second opinions on a silent node. In a large cluster some node is always starved of time or badly connected, and on
 * its word alone healthy nodes would keep being reported down.
 */
final class Witnesses {
    private static final Channel CHANNEL = new Channel(17, Lane.WITNESS);
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final Codec<Integer> NODES = Codec.of(Integer.class);
    private static final Codec<Testimony> TESTIMONIES = Codec.of(Testimony.class);

    /** The later of two outweighs the earlier. */
    private enum Testimony {
        NONE,
        SILENT,
        ANSWERS
    }

    private final Calls calls;

    private final int self;
    private final Supplier<Duration> patience;

    /** @param patience how long this node waits for a suspect, when it is the witness */
    Witnesses(Transport transport, Supplier<Duration> patience) {
        this.self = transport.self();
        this.patience = patience;
        calls = new Calls(
                transport, CHANNEL, (_, bytes) -> testify(NODES.decode(bytes)).thenApply(TESTIMONIES::encode));
    }

    /** It asks the suspect about itself. A ping could wait behind an entry of the catalog that is too large for the link. */
    private CompletableFuture<Testimony> testify(int suspect) {
        return suspect == self
                ? CompletableFuture.completedFuture(Testimony.ANSWERS)
                : calls.call(suspect, NODES.encode(suspect), patience.get())
                        .handle((_, failure) -> failure == null ? Testimony.ANSWERS : Testimony.SILENT);
    }

    /** True if one of them cannot reach the suspect either, and none can. */
    CompletableFuture<Boolean> confirm(int suspect, List<Integer> witnesses) {
        return witnesses.stream()
                .map(witness -> ask(witness, suspect))
                .reduce(
                        CompletableFuture.completedFuture(Testimony.NONE),
                        (one, other) ->
                                one.thenCombine(other, (first, second) -> first.compareTo(second) > 0 ? first : second))
                .thenApply(Testimony.SILENT::equals);
    }

    /** True as soon as the suspect has answered one of them. */
    CompletableFuture<Boolean> hearFrom(int suspect, List<Integer> witnesses) {
        var answers = new CompletableFuture<Boolean>();
        CompletableFuture.allOf(witnesses.stream()
                        .map(witness -> ask(witness, suspect)
                                .thenApply(testimony -> testimony == Testimony.ANSWERS && answers.complete(true)))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> answers.complete(false));
        return answers;
    }

    private CompletableFuture<Testimony> ask(int witness, int suspect) {
        return calls.call(witness, NODES.encode(suspect), TIMEOUT)
                .thenApply(TESTIMONIES::decode)
                .exceptionally(_ -> Testimony.NONE);
    }
}
