package dev.tideline.storage.backup;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.backup.FileTransfer.Item;
import dev.tideline.storage.backup.FileTransfer.Result;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Has the nodes transfer some files. Each takes a batch of those that it could do whenever it has room, so a slow node
 * does fewer. What fails on one goes to another. For one thread.
 */
final class TransferRun {
    /** Each holds up to two pieces in memory. */
    static final int BATCHES_AT_ONCE =
            Math.clamp(Runtime.getRuntime().maxMemory() / (32L * FileTransfer.PIECE_BYTES), 2, 8);

    private static final int BATCH_FILES = 32;
    private static final long POLL_MILLIS = 100;

    /** For so long it waits for a file whose nodes are all down. */
    private static final int MOST_IDLE_POLLS = 300;

    private static final int IDLE_POLLS_BETWEEN_SEARCHES = 10;

    /** Once nothing else is left, a batch that has taken so long is given to a second node too. */
    private static final long HEDGE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Job {
        final Item item;

        /** Without those on which it has failed. */
        final List<Integer> nodes;

        final Set<Integer> failedOn = new HashSet<>();
        int attempts;

        Job(Item item, List<Integer> nodes) {
            this.item = item;
            this.nodes = new ArrayList<>(nodes);
        }
    }

    /** Says, by segment, which nodes could transfer some files by now. */
    interface Search {
        Search NONE = _ -> Map.of();

        Map<Long, List<Integer>> nodesFor(List<Segment> segments) throws InterruptedException;
    }

    private record Call(int node, List<Job> jobs, long startNanos, CompletableFuture<List<Result>> results) {}

    private final IntPredicate isUp;
    private final BiFunction<Integer, List<Item>, CompletableFuture<List<Result>>> send;
    private final boolean hedges;
    private final Search search;
    private final Map<Integer, ArrayDeque<Job>> queues = new HashMap<>();
    private final Map<Integer, List<Call>> running = new HashMap<>();
    private final BlockingQueue<Call> ended = new LinkedBlockingQueue<>();
    private final Map<Long, Result> results = new HashMap<>();
    private long doneBytes;

    TransferRun(
            IntPredicate isUp,
            boolean hedges,
            Search search,
            BiFunction<Integer, List<Item>, CompletableFuture<List<Result>>> send) {
        this.isUp = isUp;
        this.hedges = hedges;
        this.search = search;
        this.send = send;
    }

    /** Gives each segment's result, by its id. Fails with 58000 if none of an item's nodes can transfer it. */
    Map<Long, Result> run(List<Item> items, Function<Item, List<Integer>> nodes, Backups.Progress progress)
            throws InterruptedException {
        long allBytes = items.stream().mapToLong(item -> item.segment().bytes()).sum();
        items.stream()
                .sorted(Comparator.comparingLong(item -> item.segment().bytes()))
                .forEach(item -> offer(new Job(item, nodes.apply(item))));
        long lookedAtNanos = System.nanoTime();
        queues.keySet().forEach(this::fill);
        for (int idlePolls = 0; results.size() < items.size(); ) {
            Cancellation.checkBeforeWaiting();
            Call call = ended.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
            if (call != null) {
                settle(call);
                fill(call.node());
            }
            if (System.nanoTime() - lookedAtNanos >= TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS)) {
                lookedAtNanos = System.nanoTime();
                queues.keySet().forEach(this::fill);
                List<Call> calls =
                        running.values().stream().flatMap(List::stream).toList();
                calls.forEach(this::watch);
                progress.transferred(doneBytes, allBytes);
                idlePolls = calls.isEmpty() ? idlePolls + 1 : 0;
                if (idlePolls % IDLE_POLLS_BETWEEN_SEARCHES == 1) {
                    findOtherNodes(waiting());
                }
            }
            if (idlePolls > MOST_IDLE_POLLS) {
                Job stuck = waiting().getFirst();
                throw failure(stuck, "nodes " + stuck.nodes + " are down");
            }
        }
        return results;
    }

    private List<Job> waiting() {
        return queues.values().stream()
                .flatMap(ArrayDeque::stream)
                .filter(this::isWaiting)
                .distinct()
                .toList();
    }

    private void findOtherNodes(List<Job> jobs) throws InterruptedException {
        Map<Long, List<Integer>> found =
                search.nodesFor(jobs.stream().map(job -> job.item.segment()).toList());
        for (Job job : jobs) {
            if (job.nodes.addAll(found.getOrDefault(job.item.segment().id(), List.of()).stream()
                    .filter(node -> !job.nodes.contains(node) && !job.failedOn.contains(node))
                    .toList())) {
                offer(job);
            }
        }
    }

    /** The last to be offered goes first. */
    private void offer(Job job) {
        job.nodes.forEach(
                node -> queues.computeIfAbsent(node, _ -> new ArrayDeque<>()).push(job));
    }

    private void fill(int node) {
        ArrayDeque<Job> queue = Objects.requireNonNull(queues.get(node));
        while (!queue.isEmpty() && hasRoom(node)) {
            List<Job> batch = new ArrayList<>();
            for (long bytes = 0; !queue.isEmpty() && batch.size() < BATCH_FILES && bytes < FileTransfer.PIECE_BYTES; ) {
                Job job = queue.pop();
                if (isWaiting(job) && job.nodes.contains(node) && !batch.contains(job)) {
                    batch.add(job);
                    bytes += job.item.segment().bytes();
                }
            }
            if (!batch.isEmpty()) {
                start(node, batch);
            }
        }
    }

    private void start(int node, List<Job> jobs) {
        jobs.forEach(job -> job.attempts++);
        Call call = new Call(
                node,
                jobs,
                System.nanoTime(),
                send.apply(node, jobs.stream().map(job -> job.item).toList()));
        callsTo(node).add(call);
        var _ = call.results().whenComplete((_, _) -> ended.add(call));
    }

    private void watch(Call call) {
        if (!isUp.test(call.node())) {
            call.results().completeExceptionally(new IOException("it went down"));
        } else if (hedges && System.nanoTime() - call.startNanos() > HEDGE_NANOS) {
            for (Job job : call.jobs()) {
                job.nodes.stream()
                        .filter(node -> job.attempts == 1 && !isDone(job) && node != call.node() && hasRoom(node))
                        .findAny()
                        .ifPresent(node -> start(node, List.of(job)));
            }
        }
    }

    private void settle(Call call) throws InterruptedException {
        callsTo(call.node()).remove(call);
        Iterator<Result> each = call.results()
                .exceptionally(failure -> Collections.nCopies(
                        call.jobs().size(), new FileTransfer.Failed(String.valueOf(failure.getMessage()))))
                .join()
                .iterator();
        for (Job job : call.jobs()) {
            Result result = each.next();
            job.attempts--;
            if (isDone(job)) {
                continue;
            }
            if (result instanceof FileTransfer.Failed(String why)) {
                job.nodes.removeIf(node -> node == call.node());
                job.failedOn.add(call.node());
                if (job.nodes.isEmpty()) {
                    findOtherNodes(List.of(job));
                }
                if (job.nodes.isEmpty()) {
                    throw failure(job, "the last to try was node " + call.node() + ": " + why);
                }
                offer(job);
            } else {
                results.put(job.item.segment().id(), result);
                doneBytes += job.item.segment().bytes();
            }
        }
    }

    private boolean isDone(Job job) {
        return results.containsKey(job.item.segment().id());
    }

    private boolean isWaiting(Job job) {
        return job.attempts == 0 && !isDone(job);
    }

    private boolean hasRoom(int node) {
        return callsTo(node).size() < BATCHES_AT_ONCE && isUp.test(node);
    }

    private List<Call> callsTo(int node) {
        return running.computeIfAbsent(node, _ -> new ArrayList<>());
    }

    private static SqlException failure(Job job, String why) {
        return new SqlException(SqlState.UNREACHABLE, "No node could copy " + job.item.key() + "; " + why);
    }
}
