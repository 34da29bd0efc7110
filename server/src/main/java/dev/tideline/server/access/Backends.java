package dev.tideline.server.access;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.Limit;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The connections to the SQL port, by the numbers that PostgreSQL's tools take for process ids. A number says which node
 * has the connection, so a signal goes to that node alone.
 */
public final class Backends {
    private static final Channel CHANNEL = Channel.urgent(59);
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int OWN_BITS = 18;
    private static final Codec<Inquiry> INQUIRIES = Codec.of(Inquiry.class);
    private static final Codec<Found> FOUND = Codec.of(Found.class);

    /** A row of {@code system.connections}. */
    public record Backend(
            int pid,
            int node,
            long userId,
            String user,
            long startedMicros,
            String application,
            SessionActivity activity) {}

    /** Asks for all of a node's connections if the pid is zero, and otherwise signals that one. Those of the members of {@code sharing} count as the user's own. */
    private record Inquiry(int pid, boolean terminates, long userId, boolean byAdmin, List<Long> sharing) {
        Inquiry(int pid, boolean terminates, long userId, boolean byAdmin) {
            this(pid, terminates, userId, byAdmin, List.of());
        }

        boolean isForLimits() {
            return !sharing.isEmpty();
        }
    }

    private record Found(List<Backend> backends) {}

    private record Open(Supplier<Backend> current, Runnable cancel, Runnable hangUp, boolean isSession) {
        Backend backend() {
            return current.get();
        }
    }

    private final Catalog catalog;
    private final Calls calls;
    private final Map<Integer, Open> open = new ConcurrentHashMap<>();

    /** It starts anywhere, so that a number from before a restart is unlikely to name a new connection. */
    private final AtomicInteger last =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    public Backends(Catalog catalog, Transport transport) {
        this.catalog = catalog;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, request) -> CompletableFuture.supplyAsync(
                        () -> FOUND.encode(new Found(answer(INQUIRIES.decode(request))))));
    }

    /** Gives the connection its number, which it keeps until {@link #remove}. Both actions may be run by any thread. */
    public int add(
            Account account,
            boolean isSession,
            Supplier<String> application,
            Supplier<SessionActivity> activity,
            Runnable cancel,
            Runnable hangUp) {
        long now = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        while (true) {
            int pid = (catalog.self() + 1) << OWN_BITS | (last.incrementAndGet() & ((1 << OWN_BITS) - 1));
            if (open.putIfAbsent(
                            pid,
                            new Open(
                                    () -> new Backend(
                                            pid,
                                            catalog.self(),
                                            account.id(),
                                            account.name(),
                                            now,
                                            application.get(),
                                            activity.get()
                                                    .withoutValuesOlderThan(ErasureBound.of(catalog.local())
                                                            .ofQueryTexts())),
                                    cancel,
                                    hangUp,
                                    isSession))
                    == null) {
                return pid;
            }
        }
    }

    public void remove(int pid) {
        open.remove(pid);
    }

    /** This node's connections that are in a state, as {@code system.connections} names it. */
    public long count(Predicate<String> state) {
        return open.values().stream()
                .filter(connection -> state.test(connection.backend().activity().state()))
                .count();
    }

    /** On this node. */
    void endSessionsOf(Set<Long> users) {
        for (Open connection : open.values()) {
            if (users.contains(connection.backend().userId())) {
                connection.cancel().run();
                connection.hangUp().run();
            }
        }
    }

    /** Whether there is such a connection. Another user's is, to all but an admin, as if it were not there. */
    public boolean signal(int pid, boolean terminates, Account by) {
        int node = (pid >> OWN_BITS) - 1;
        if (node < 0 || node >= catalog.local().members().size()) {
            return false;
        }
        return !ask(node, new Inquiry(pid, terminates, by.login().id(), by.has(Role.ADMIN)))
                .join()
                .orElseThrow(() -> new SqlException(SqlState.UNREACHABLE, "Node " + node + " did not answer."))
                .isEmpty();
    }

    /** A node that does not answer is left out. */
    public Stream<Backend> everywhere(Account by) {
        return everywhere(new Inquiry(0, false, by.login().id(), by.has(Role.ADMIN)));
    }

    /**
     * Call once a new connection has been added, so that of two which race at least one sees the other. As in PostgreSQL, both
     * may then be refused, and admins have no limit. The sessions of a node that does not answer are not counted.
     */
    public void requireRoomFor(Account account) {
        if (account.isBuiltIn()) {
            return;
        }
        Users users = catalog.users();
        List<Limit> limits = users.limitsOver(Limit.Kind.CONNECTIONS, account.id());
        if (limits.isEmpty() || account.has(Role.ADMIN)) {
            return;
        }
        List<Backend> all = everywhere(new Inquiry(
                        0,
                        false,
                        account.id(),
                        false,
                        limits.stream().map(Limit::user).toList()))
                .toList();
        for (Limit limit : limits) {
            Set<Long> members = users.within(List.of(limit.user()));
            if (all.stream()
                            .filter(backend -> members.contains(backend.userId()))
                            .count()
                    > limit.value()) {
                throw new SqlException(
                        SqlState.TOO_MANY_CONNECTIONS,
                        "too many connections for role \"%s\"".formatted(Grantees.name(limit.user(), users)));
            }
        }
    }

    private Stream<Backend> everywhere(Inquiry inquiry) {
        List<CompletableFuture<Optional<List<Backend>>>> answers = catalog.local().members().stream()
                .map(Member::number)
                .filter(node -> node == catalog.self() || catalog.isWithinReach(node))
                .map(node -> ask(node, inquiry))
                .toList();
        return answers.stream().flatMap(answer -> answer.join().orElse(List.of()).stream());
    }

    private CompletableFuture<Optional<List<Backend>>> ask(int node, Inquiry inquiry) {
        return node == catalog.self()
                ? CompletableFuture.completedFuture(Optional.of(answer(inquiry)))
                : calls.call(node, INQUIRIES.encode(inquiry), PATIENCE)
                        .thenApply(bytes -> Optional.of(FOUND.decode(bytes).backends()))
                        .exceptionally(_ -> Optional.empty());
    }

    private List<Backend> answer(Inquiry inquiry) {
        Set<Long> sharing = catalog.users().within(inquiry.sharing());
        List<Open> found = (inquiry.pid() == 0 ? open.values().stream() : Stream.ofNullable(open.get(inquiry.pid())))
                .filter(connection -> connection.isSession() || !inquiry.isForLimits())
                .filter(connection -> inquiry.byAdmin()
                        || connection.backend().userId() == inquiry.userId()
                        || sharing.contains(connection.backend().userId()))
                .toList();
        if (inquiry.pid() != 0 && !found.isEmpty()) {
            found.getFirst().cancel().run();
            if (inquiry.terminates()) {
                found.getFirst().hangUp().run();
            }
        }
        return found.stream().map(Open::backend).toList();
    }
}
