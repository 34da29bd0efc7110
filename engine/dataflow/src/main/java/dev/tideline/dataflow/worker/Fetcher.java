package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Gathers one reduce split's buckets from the nodes that hold them. If one is slow, the gateway has its
 * pieces made again elsewhere and sends a new list; what has already arrived is kept.
 */
final class Fetcher {
    private static final long FIRST_PATIENCE = 8 * MILLISECOND;
    private static final long GIVE_UP = 3 * SECOND;
    private static final int FEW_HOLDERS = 2;
    private static final long ASK_AGAIN = 250 * MILLISECOND;

    private final Outbox post;
    private final JobId job;
    private final long request;
    private final SplitData.Buckets buckets;
    private final MemoryBudget budget;
    private final Consumer<Optional<Map<Integer, List<Batch>>>> whenOver;
    private final Map<Long, List<Batch>> arrived = new HashMap<>();
    private final Map<Long, TaskOutput.Location> outstanding = new LinkedHashMap<>();
    private final Set<Long> asked = new HashSet<>();
    private Map<Integer, List<TaskOutput.Location>> needed;
    private long waited;
    private long lastArrivalAt;
    private boolean over;

    Fetcher(
            Outbox post,
            JobId job,
            long request,
            SplitData.Buckets buckets,
            MemoryBudget budget,
            Consumer<Optional<Map<Integer, List<Batch>>>> whenOver) {
        this.post = post;
        this.job = job;
        this.request = request;
        this.buckets = buckets;
        this.budget = budget;
        this.whenOver = whenOver;
    }

    /** Starts, or carries on with a new list of the pieces that make up each input. */
    void need(ShuffleInputs pieces) {
        if (needed == null) {
            checkAfter(FIRST_PATIENCE);
        }
        needed = new TreeMap<>();
        pieces.inputs()
                .forEach((input, all) -> needed.put(
                        input,
                        all.stream()
                                .filter(piece -> buckets.needs(input, piece))
                                .toList()));
        outstanding.clear();
        needed.values().forEach(input -> input.forEach(piece -> outstanding.put(piece.id(), piece)));
        arrived.keySet().forEach(outstanding::remove);
        ask();
        completeIfArrived();
    }

    void receive(Message.Fetched fetched) {
        fetched.slices().forEach((id, slice) -> {
            if (arrived.put(id, slice) == null) {
                budget.reserve(slice.stream().mapToLong(Batches::bytes).sum());
            }
        });
        fetched.slices().keySet().forEach(outstanding::remove);
        lastArrivalAt = fetched.slices().isEmpty() ? lastArrivalAt : waited;
        if (!fetched.missing().isEmpty()) {
            post.reply(new Message.Stalled(job, fetched.missing(), true));
        }
        completeIfArrived();
    }

    void stop() {
        over = true;
        arrived.clear();
    }

    private void ask() {
        Map<Integer, List<Long>> byHolder = new TreeMap<>();
        for (TaskOutput.Location piece : outstanding.values()) {
            if (asked.add(piece.id())) {
                byHolder.computeIfAbsent(piece.node(), _ -> new ArrayList<>()).add(piece.id());
            }
        }
        byHolder.forEach((node, ids) ->
                post.send(node, new Message.Fetch(job.query(), request, ids, buckets.from(), buckets.to())));
    }

    private void checkAfter(long delay) {
        post.host().controlAfter(delay, () -> check(delay));
    }

    private void check(long delay) {
        if (over) {
            return;
        }
        waited += delay;
        if (waited - lastArrivalAt > GIVE_UP) {
            // Perhaps only this node cannot reach the holders. If they are few, perhaps only the gateway can.
            if (outstanding.values().stream()
                            .map(piece -> piece.node())
                            .distinct()
                            .count()
                    <= FEW_HOLDERS) {
                post.reply(new Message.Stalled(job, List.copyOf(outstanding.keySet()), true));
            }
            over = true;
            whenOver.accept(Optional.empty());
            return;
        }

        // If most holders are late, it is more likely this node that is slow.
        if (arrived.size() >= outstanding.size() || waited > 4 * FIRST_PATIENCE) {
            post.reply(new Message.Stalled(job, List.copyOf(outstanding.keySet()), false));
        }
        // While answers keep coming the rest are probably on their way, and a second copy would only take room.
        if (delay >= ASK_AGAIN && waited - lastArrivalAt > ASK_AGAIN) {
            asked.clear();
            ask();
        }
        checkAfter(Math.min(waited, ASK_AGAIN));
    }

    private void completeIfArrived() {
        if (over || !outstanding.isEmpty()) {
            return;
        }
        over = true;
        Map<Integer, List<Batch>> inputs = new HashMap<>();
        needed.forEach((input, pieces) -> inputs.put(
                input,
                pieces.stream()
                        .flatMap(piece -> arrived.get(piece.id()).stream())
                        .toList()));
        whenOver.accept(Optional.of(inputs));
    }
}
