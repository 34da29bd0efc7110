package dev.tideline.server.system;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** What each node keeps as a possible last copy of something. Nothing erases those, so operators are shown them. */
public final class SetAsideFiles {
    private static final Channel CHANNEL = Channel.bulk(28);
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Codec<Listing> CODEC = Codec.of(Listing.class);

    /** A disk that hangs must not take the common pool's threads. */
    private static final Executor THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("set-aside").daemon().factory());

    private static final List<String> FOLDERS = List.of("storage/set-aside", "catalog/raft-damaged");

    /** A row of {@code system.set_aside}: a file, or a folder with one of the catalog's logs. */
    public record Kept(int node, String path, long bytes) {}

    record Listing(List<Kept> files) {}

    private final Catalog catalog;
    private final Calls calls;

    public SetAsideFiles(Catalog catalog, Transport transport, List<Path> folders) {
        this.catalog = catalog;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, _) -> CompletableFuture.supplyAsync(
                        () -> CODEC.encode(new Listing(FOLDERS.stream()
                                .flatMap(name -> folders.stream()
                                        .flatMap(folder ->
                                                filesIn(folder.resolve(name).toFile())))
                                .map(file -> new Kept(catalog.self(), file.getAbsolutePath(), bytesOf(file)))
                                .toList())),
                        THREAD));
    }

    /** A node that does not answer is left out. */
    Stream<Kept> everywhere() {
        List<CompletableFuture<List<Kept>>> answers = catalog.local().members().stream()
                .map(Member::number)
                .filter(node -> node == catalog.self() || catalog.isWithinReach(node))
                .map(node -> calls.call(node, new byte[0], PATIENCE)
                        .handle((reply, _) -> reply == null
                                ? List.<Kept>of()
                                : CODEC.decode(reply).files()))
                .toList();
        return answers.stream().flatMap(answer -> answer.join().stream());
    }

    private static Stream<File> filesIn(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of).sorted();
    }

    private static long bytesOf(File file) {
        return file.isDirectory()
                ? filesIn(file).mapToLong(SetAsideFiles::bytesOf).sum()
                : file.length();
    }
}
