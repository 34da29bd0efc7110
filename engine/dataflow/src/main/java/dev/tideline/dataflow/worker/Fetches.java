package dev.tideline.dataflow.worker;

import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.shuffle.FetchRequests;
import dev.tideline.dataflow.shuffle.Fetcher;
import dev.tideline.dataflow.shuffle.TaskInput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Fetches the inputs of one job's reduce splits, only a few at a time, and keeps each until its task is over. Lives on
 * the control thread.
 */
final class Fetches {
    private final FetchRequests requests;
    private final Outbox post;
    private final JobId job;
    private final TaskQueue tasks;
    private final Siblings siblings;
    private final ArrayDeque<Fetch> waiting = new ArrayDeque<>();
    private final List<Fetch> fetching = new ArrayList<>();
    private final Complaints complaints;
    private ShuffleInputs pieces = ShuffleInputs.NOTHING;
    private int ready;
    private boolean hasHadAny;
    private long blamedUntil = Long.MIN_VALUE;

    Fetches(FetchRequests requests, JobId job, TaskQueue tasks, Siblings siblings) {
        this.siblings = siblings;
        this.requests = requests;
        this.post = requests.post();
        this.job = job;
        this.tasks = tasks;
        this.complaints = new Complaints(job, () -> tasks.shuffleStore().ageNanos(), post::reply);
    }

    void relocate(ShuffleInputs located) {
        pieces = located;
        List.copyOf(fetching).forEach(Fetch::locate);
    }

    void add(int split, SplitData work, boolean apart) {
        hasHadAny = true;
        waiting.add(new Fetch(split, work, apart));
        startMore();
    }

    boolean hasHadAny() {
        return hasHadAny;
    }

    /** A task has run, or never will. Any thread may call. */
    void release(Task task) {
        if (task.fetched() != null) {
            task.fetched().close();
            post.decideSoon(job.query(), () -> {
                ready--;
                tasks.orFail(this::startMore);
            });
        }
    }

    /** How many splits are being fetched, or waiting to be. */
    int count() {
        return waiting.size() + fetching.size();
    }

    /** Gives up so many of these splits, the latest first. Returns them as tasks without input. */
    List<Task> dropLast(int most, Set<Integer> splits) {
        List<Fetch> dropped = Stream.concat(waiting.reversed().stream(), fetching.reversed().stream())
                .filter(fetch -> splits.contains(fetch.split))
                .limit(Math.max(0, most))
                .toList();
        for (Fetch fetch : dropped) {
            if (!waiting.remove(fetch)) {
                fetch.abandon();
            }
        }
        startMore();
        return dropped.stream()
                .map(fetch -> new Task(fetch.split, fetch.work, fetch.apart, null))
                .toList();
    }

    boolean isIdle() {
        return waiting.isEmpty() && fetching.isEmpty();
    }

    int inHand() {
        return fetching.size() + ready;
    }

    void stop() {
        waiting.clear();
        fetching.forEach(fetch -> fetch.fetcher.stop());
        fetching.clear();
    }

    /**
     * A query has two for each core, so that its next input travels while this one is in use. If memory is short, one.
     * Each job may always have one, since another job's may be waiting for this one's output.
     */
    private void startMore() {
        int most = (tasks.budget().isTight() ? 1 : 2) * post.host().cores();
        while (!waiting.isEmpty() && (inHand() == 0 || siblings.inputsInHand() < most)) {
            waiting.poll().start();
        }
    }

    private final class Fetch implements Fetcher.Client {
        private final int split;
        private final SplitData work;
        private final SplitData.Buckets buckets;
        private final boolean apart;
        private TaskInput input;
        private Fetcher fetcher;
        private IndexCache.Claim claim;

        Fetch(int split, SplitData work, boolean apart) {
            this.split = split;
            this.work = work;
            this.buckets = work.shuffled().orElseThrow();
            this.apart = apart;
        }

        void start() {
            input = new TaskInput(post.host(), tasks.budget(), buckets.selection(), pieces.keys(), buckets.slices());
            fetcher = new Fetcher(requests, job.query(), tasks.shuffleStore().ageNanos(), input, this);
            claim = pieces.indexed()
                    .map(wanted -> tasks.indexes(wanted.input()).claim(wanted, buckets))
                    .orElse(null);
            fetching.add(this);
            locate();
        }

        void abandon() {
            fetcher.stop();
            fetching.remove(this);
            input.close();
        }

        void locate() {
            ShuffleInputs missing = claim == null ? pieces : pieces.fromLot(claim.firstLot());
            fetcher.need(missing.neededBy(Stream.of(buckets)).inputs());
        }

        @Override
        public void fetched() {
            fetching.remove(this);
            ready++;
            tasks.orFail(() -> tasks.enqueue(new Task(split, work, apart, input, claim)));
        }

        @Override
        public void stalled(List<Long> late, boolean gone) {
            complaints.stalled(late, gone);
        }

        /** A lag costs nothing while the cores have other splits to work on, and no moment is blamed twice. */
        @Override
        public void lagged(int holder, long since) {
            long now = post.host().nanos();
            long from = Math.max(Math.max(since, blamedUntil), tasks.idleSince());
            if (from < now) {
                blamedUntil = now;
                complaints.starved(holder, now - from);
            }
        }

        @Override
        public void unreached(List<Integer> holders) {
            post.reply(new Message.SetBack(
                    job, new Setback.Unreached(split, post.host().self(), holders, false)));
        }

        @Override
        public void cutOffFrom(List<Integer> holders) {
            complaints.cutOff(new Setback.Unreached(split, post.host().self(), holders, true));
        }

        @Override
        public void gaveUp() {
            abandon();
            tasks.giveUp(split, buckets);
            tasks.orFail(Fetches.this::startMore);
        }

        @Override
        public void failed(Throwable failure) {
            tasks.fail(failure);
        }
    }
}
