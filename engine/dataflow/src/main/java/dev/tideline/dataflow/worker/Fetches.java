package dev.tideline.dataflow.worker;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Fetches the inputs of one job's reduce splits, only a few at a time, and keeps them charged to the budget
 * until their task is over. Lives on the control thread.
 */
final class Fetches {
    private record Wanted(int split, SplitData.Buckets buckets, boolean apart) {}

    private final Outbox post;
    private final JobId job;
    private final MemoryBudget budget;
    private final Consumer<Task> whenReady;
    private final ArrayDeque<Wanted> waiting = new ArrayDeque<>();
    private final Map<Long, Fetcher> fetching = new LinkedHashMap<>();
    private final Map<Task, MemoryBudget> ready = new IdentityHashMap<>();
    private ShuffleInputs pieces = ShuffleInputs.NOTHING;

    Fetches(Outbox post, JobId job, MemoryBudget budget, Consumer<Task> whenReady) {
        this.post = post;
        this.job = job;
        this.budget = budget;
        this.whenReady = whenReady;
    }

    void relocate(ShuffleInputs located) {
        pieces = located;
        List.copyOf(fetching.values()).forEach(fetcher -> fetcher.need(located));
    }

    void add(int split, SplitData.Buckets buckets, boolean apart) {
        waiting.add(new Wanted(split, buckets, apart));
        startMore();
    }

    /** Throws if the budget has no room for what came. */
    void receive(Message.Fetched fetched) {
        Fetcher fetcher = fetching.get(fetched.request());
        if (fetcher != null) {
            fetcher.receive(fetched);
        }
    }

    /** A task has run, or never will. Any thread may call. */
    void release(Task task) {
        if (task.work() instanceof SplitData.Buckets) {
            post.host().control(() -> {
                ready.remove(task).close();
                startMore();
            });
        }
    }

    boolean isIdle() {
        return waiting.isEmpty() && fetching.isEmpty();
    }

    void stop() {
        waiting.clear();
        fetching.values().forEach(Fetcher::stop);
        fetching.clear();
    }

    /** One more than there are cores, so that the next split's input travels while this one's is in use. If memory is short, only one. */
    private void startMore() {
        while (!waiting.isEmpty()
                && fetching.size() + ready.size()
                        <= (budget.isTight() ? 0 : post.host().cores())) {
            start(waiting.poll());
        }
    }

    private void start(Wanted wanted) {
        long request = post.host().random();
        MemoryBudget arrived = budget.child();
        Fetcher fetcher = new Fetcher(post, job, request, wanted.buckets(), arrived, inputs -> {
            fetching.remove(request);
            if (inputs.isPresent()) {
                Task task = new Task(wanted.split(), wanted.buckets(), wanted.apart(), inputs.get());
                ready.put(task, arrived);
                whenReady.accept(task);
            } else {
                arrived.close();
                post.reply(new Message.Returned(job, new int[] {wanted.split()}, Message.Returned.Reason.FAILED));
                startMore();
            }
        });
        fetching.put(request, fetcher);
        fetcher.need(pieces);
    }
}
