package dev.tideline.cli.client;

import dev.tideline.server.access.Protection;
import dev.tideline.server.wire.Memento;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds one session a node: among those that it was given, and then among those that its last node named. */
final class NodeDialer {
    /** A node that has not let the session in by then gets a rival. */
    private static final Duration HEAD_START = Duration.ofMillis(100);

    /** A session that still has a node is deaf to it for no longer. */
    private static final Duration LOOKING_FOR_BETTER = Duration.ofSeconds(1);

    private interface Search {
        /** @param from the URL of the node that the session leaves */
        WireConnection run(List<String> given, String from) throws SQLException;
    }

    private final OwnPasswords passwords;
    private List<String> urls;
    private final Map<String, String> startup;
    private final NodePulses pulses;

    NodeDialer(List<String> urls, Map<String, String> startup, NodePulses pulses) {
        this.urls = urls;
        this.passwords = new OwnPasswords(Connections.user(Connections.parse(urls.getFirst())));
        this.startup = new LinkedHashMap<>(startup);
        this.startup.put(Memento.EXTENSION, "on");
        this.pulses = pulses;
    }

    static boolean isWrongLogin(SQLException refusal) {
        return String.valueOf(refusal.getSQLState()).startsWith("28");
    }

    OwnPasswords passwords() {
        return passwords;
    }

    /** @param inOrder whether each URL has its full time before the next is tried */
    WireConnection first(boolean inOrder) throws SQLException {
        Duration headStart = inOrder ? StreamingClient.BRIEFLY : HEAD_START;
        return race(soundFirst(urls), headStart, StreamingClient.PATIENTLY, _ -> true);
    }

    /** In place of a lost node, which may be that node again. */
    WireConnection any(String lost, Memento.NodeNews news) throws SQLException {
        return withEachPassword(lost, (given, from) -> {
            List<String> candidates = new ArrayList<>(soundFirst(others(given, from, news)));
            candidates.add(from);
            return race(candidates, HEAD_START, StreamingClient.BRIEFLY, found -> isSuccessor(found, news, true));
        });
    }

    /** In place of one that is slow or silent. */
    WireConnection better(String troubled, Memento.NodeNews news) throws SQLException {
        return withEachPassword(troubled, (given, from) -> {
            List<String> candidates = others(given, from, news).stream()
                    .filter(url -> !pulses.isTroubled(url))
                    .toList();
            return race(candidates, HEAD_START, LOOKING_FOR_BETTER, found -> isSuccessor(found, news, false));
        });
    }

    /** That of the last login comes last. The one that is let in is kept. */
    private WireConnection withEachPassword(String from, Search search) throws SQLException {
        for (String password : passwords.newestFirst()) {
            List<String> given = urls.stream()
                    .map(url -> Connections.withPassword(url, password))
                    .toList();
            try {
                WireConnection found = search.run(given, Connections.withPassword(from, password));
                urls = given;
                passwords.forget();
                return found;
            } catch (SQLException refusal) {
                if (!isWrongLogin(refusal)) {
                    throw refusal;
                }
            }
        }
        return search.run(urls, from);
    }

    private static boolean isSuccessor(WireConnection found, Memento.NodeNews earlier, boolean mayBeSlow) {
        return found.news()
                .filter(news -> news.cluster() == earlier.cluster() && (mayBeSlow || !news.slow()))
                .isPresent();
    }

    private List<String> soundFirst(List<String> candidates) {
        Set<String> troubled = candidates.stream().filter(pulses::isTroubled).collect(Collectors.toSet());
        return candidates.stream()
                .sorted(Comparator.comparing(troubled::contains))
                .toList();
    }

    /** Those that were named are shuffled, so that a node's clients do not all go to one other. */
    private static List<String> others(List<String> urls, String url, Memento.NodeNews news) {
        List<String> given = new ArrayList<>(urls);
        Collections.rotate(given, -given.indexOf(url));
        List<String> named = new ArrayList<>();
        for (String address : news.others()) {
            try {
                String other = Connections.at(url, address);
                if (isLoopback(url) || !isLoopback(other)) {
                    named.add(other);
                }
            } catch (IllegalArgumentException _) {
                // A node's name need not be one that a URL can hold.
            }
        }
        Collections.shuffle(named);
        Set<String> all = new LinkedHashSet<>(given);
        all.addAll(named);
        all.remove(url);
        return List.copyOf(all);
    }

    private static boolean isLoopback(String url) {
        return Protection.isLoopback(Connections.parse(url).getHost());
    }

    /** Each is tried when the one before has failed, or has had its head start. The first that suits wins. */
    private WireConnection race(
            List<String> candidates, Duration headStart, Duration patience, Predicate<WireConnection> suits)
            throws SQLException {
        if (candidates.isEmpty()) {
            throw new SQLException("There is no other node to try.", "08001");
        }
        CompletableFuture<WireConnection> winner = new CompletableFuture<>();
        Semaphore ended = new Semaphore(0);
        AtomicInteger failures = new AtomicInteger();
        CompletableFuture<SQLException> firstFailure = new CompletableFuture<>();
        List<String> passedOver = new ArrayList<>();
        for (String url : candidates) {
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    WireConnection connection = dial(url, patience, suits);
                    if (!winner.complete(connection)) {
                        connection.close();
                    }
                } catch (SQLException e) {
                    firstFailure.complete(e);
                    if (isWrongLogin(e) || failures.incrementAndGet() == candidates.size()) {
                        winner.completeExceptionally(isWrongLogin(e) ? e : firstFailure.join());
                    }
                } catch (RuntimeException mistake) {
                    winner.completeExceptionally(mistake);
                } finally {
                    ended.release();
                }
            });
            await(ended, headStart);
            if (winner.isDone()) {
                break;
            }
            passedOver.add(url);
        }
        WireConnection found = join(winner);
        passedOver.forEach(pulses::of);
        return found;
    }

    private WireConnection dial(String url, Duration patience, Predicate<WireConnection> suits) throws SQLException {
        WireConnection connection = new WireConnection(url, patience, startup);
        if (!suits.test(connection)) {
            connection.close();
            throw new SQLException(Connections.address(url) + " is slow, or belongs to another cluster.", "08001");
        }
        return connection;
    }

    private static void await(Semaphore ended, Duration longest) {
        try {
            boolean _ = ended.tryAcquire(longest.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static WireConnection join(CompletableFuture<WireConnection> winner) throws SQLException {
        try {
            return winner.join();
        } catch (CompletionException e) {
            throw switch (e.getCause()) {
                case SQLException refusal -> refusal;
                case RuntimeException mistake -> throw mistake;
                case null, default -> throw e;
            };
        }
    }
}
