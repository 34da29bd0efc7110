package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.wire.Codec;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.upkeep.RetiredFiles.Name;
import dev.tideline.storage.upkeep.RetiredFiles.Retired;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;

/** The calls by which nodes find {@link RetiredFiles}, and ask for copies of them: both ends. Thread-safe. */
final class RetiredCalls {
    private static final Channel CHANNEL = Channel.bulk(73);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Codec<Request> REQUESTS = Codec.of(Request.class);
    private static final Codec<Held> ANSWERS = Codec.of(Held.class);

    sealed interface Request {}

    /** It also tells each holder since when the files have been unlisted. */
    record WhichAreHeld(List<Retired> files) implements Request {}

    record SendCopies(List<Name> names) implements Request {}

    /** The answer is empty unless it can. */
    record CanDoWithout(int leaver, long version) implements Request {}

    record Held(List<Name> names, long horizon, long oldestAllowed) {}

    /**
     * What all nodes said of some files.
     *
     * @param silent the nodes that gave no answer, but are not gone
     * @param horizon the latest that any knows. A file that it has passed is scarce because it is being deleted.
     * @param oldestAllowed likewise. What was retired by then may have been erased.
     */
    record Census(Map<Name, List<Integer>> holders, List<Integer> silent, long horizon, long oldestAllowed) {
        List<Integer> holdersOf(Name name) {
            return holders.getOrDefault(name, List.of());
        }
    }

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Pins pins;
    private final RetiredFiles files;
    private final BiConsumer<Integer, List<Name>> onWanted;
    private final Calls calls;

    RetiredCalls(
            Transport transport,
            Catalog catalog,
            PeerHealth peers,
            Pins pins,
            RetiredFiles files,
            BiConsumer<Integer, List<Name>> onWanted) {
        this.catalog = catalog;
        this.peers = peers;
        this.pins = pins;
        this.files = files;
        this.onWanted = onWanted;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (from, bytes) -> CompletableFuture.completedFuture(answer(from, REQUESTS.decode(bytes))));
    }

    /** Asks every node that is up, and blocks. */
    Census census(List<Retired> asked) throws InterruptedException {
        byte[] request = REQUESTS.encode(new WhichAreHeld(asked));
        Map<Integer, CompletableFuture<byte[]>> replies = new TreeMap<>();
        List<Integer> silent = new ArrayList<>();
        for (Member member : catalog.local().members()) {
            if (peers.isUp(member.number())) {
                replies.put(member.number(), calls.call(member.number(), request, TIMEOUT));
            } else if (!peers.isGone(member.number())) {
                silent.add(member.number());
            }
        }
        Map<Name, List<Integer>> holders = new HashMap<>();
        long horizon = 0;
        long oldestAllowed = 0;
        for (var reply : replies.entrySet()) {
            try {
                Held held = ANSWERS.decode(reply.getValue().get());
                held.names()
                        .forEach(name -> holders.computeIfAbsent(name, _ -> new ArrayList<>())
                                .add(reply.getKey()));
                horizon = Math.max(horizon, held.horizon());
                oldestAllowed = Math.max(oldestAllowed, held.oldestAllowed());
            } catch (ExecutionException _) {
                silent.add(reply.getKey());
            }
        }
        return new Census(holders, silent, horizon, oldestAllowed);
    }

    /** Whether every node that is up says so, of the files that it has. Blocks. */
    boolean canAllDoWithout(int leaver, long version) {
        byte[] request = REQUESTS.encode(new CanDoWithout(leaver, version));
        List<CompletableFuture<byte[]>> replies = catalog.local().members().stream()
                .map(Member::number)
                .filter(peers::isUp)
                .map(node -> calls.call(node, request, TIMEOUT).exceptionally(_ -> new byte[0]))
                .toList();
        return replies.stream().allMatch(reply -> reply.join().length > 0);
    }

    /** Does not wait. The holder sends them to this node soon, if it can. */
    void askForCopies(int holder, List<Name> names) {
        var _ = calls.call(holder, REQUESTS.encode(new SendCopies(names)), TIMEOUT);
    }

    private byte[] answer(int from, Request request) {
        return switch (request) {
            case WhichAreHeld(List<Retired> asked) -> {
                List<Retired> held = asked.stream()
                        .filter(file -> files.isSoundHere(file.name()))
                        .toList();
                held.forEach(file -> files.add(file, List.of(), files.events()));
                yield ANSWERS.encode(new Held(
                        held.stream().map(Retired::name).toList(), pins.horizonOfThoseHeard(), pins.oldestAllowed()));
            }
            case CanDoWithout(int leaver, long version) ->
                new byte[files.canDoWithout(leaver, version, pins.horizonOfThoseHeard()) ? 1 : 0];
            case SendCopies(List<Name> names) -> {
                onWanted.accept(from, names);
                yield new byte[0];
            }
        };
    }
}
