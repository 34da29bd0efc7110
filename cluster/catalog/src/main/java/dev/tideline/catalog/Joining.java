package dev.tideline.catalog;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Redundancy;
import dev.tideline.columns.DurableFiles;
import dev.tideline.transport.Address;
import dev.tideline.transport.Stranger;
import dev.tideline.transport.tls.Credentials;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How a node learns its number. A number belongs to an address, so it survives the loss of a disk. */
final class Joining {
    private static final Logger LOG = LoggerFactory.getLogger(Joining.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY = Duration.ofMillis(200);

    private Joining() {}

    /** A node that is not a seed asks the seeds in turn, for as long as it takes. */
    static int number(CatalogSettings settings, Optional<Credentials> credentials) throws InterruptedIOException {
        int index = settings.seeds().indexOf(settings.address());
        if (index >= 0) {
            return index;
        }
        int remembered = remembered(settings);
        if (remembered >= 0) {
            return remembered;
        }
        byte[] question = settings.address().toString().getBytes(StandardCharsets.UTF_8);
        for (int turn = 0; ; turn++) {
            Address seed = settings.seeds().get(turn % settings.seeds().size());
            try {
                byte[] answer = Stranger.ask(settings.clusterName(), credentials, seed, question, TIMEOUT);
                return remember(settings, Integer.parseInt(new String(answer, StandardCharsets.UTF_8)));
            } catch (IOException e) {
                LOG.info("Could not join through {}: {}", seed, e.toString());
            }
            try {
                Thread.sleep(RETRY);
            } catch (InterruptedException e) {
                throw new InterruptedIOException();
            }
        }
    }

    /** The member's end. It knows the voters without a catalog, which may be waiting for the very one that asks. */
    static CompletableFuture<byte[]> admit(Catalog catalog, Map<Integer, Address> voters, byte[] question) {
        Address address = Address.parse(new String(question, StandardCharsets.UTF_8));
        return CompletableFuture.supplyAsync(
                () -> Long.toString(admit(catalog, voters, address)).getBytes(StandardCharsets.UTF_8),
                Thread.ofPlatform().name("catalog-join").daemon()::start);
    }

    private static long admit(Catalog catalog, Map<Integer, Address> voters, Address address) {
        for (var voter : voters.entrySet()) {
            if (voter.getValue().equals(address)) {
                return voter.getKey();
            }
        }
        for (Member member : catalog.local().members()) {
            if (new Address(member.host(), member.port()).equals(address)) {
                return member.number();
            }
        }
        if (catalog.redundancy() == Redundancy.ONE_PROCESS) {
            throw new IllegalStateException("nobody joins a single process");
        }
        return catalog.submit(new Command.Join(address.host(), address.port()))
                .orThrow()
                .id();
    }

    /** A voter needs its number before there is a catalog to ask. It is an empty file's name, so no byte can flip. */
    private static Path marker(CatalogSettings settings, int number) {
        String place = settings.clusterName() + settings.address();
        return settings.directory().resolve("node-" + number + "-" + Integer.toHexString((place + number).hashCode()));
    }

    /** False if the node remembers no such number, as a seed does not. */
    static boolean forget(CatalogSettings settings, int number) {
        return marker(settings, number).toFile().delete();
    }

    private static int remembered(CatalogSettings settings) {
        String[] names = settings.directory().toFile().list((_, name) -> name.matches("node-\\d{1,9}-\\w+"));
        for (String name : names == null ? new String[0] : names) {
            int number = Integer.parseInt(name.split("-")[1]);
            if (marker(settings, number).endsWith(name)) {
                return number;
            }
        }
        return -1;
    }

    private static int remember(CatalogSettings settings, int number) {
        try {
            DurableFiles.createFolders(settings.directory());
            DurableFiles.mark(marker(settings, number));
        } catch (IOException e) {
            LOG.warn("Could not note this node's number; it will ask again next time: {}", e.toString());
        }
        return number;
    }
}
