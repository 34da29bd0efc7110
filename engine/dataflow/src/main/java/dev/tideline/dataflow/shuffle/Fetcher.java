package dev.tideline.dataflow.shuffle;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Message.Fetched.Part;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.TaskOutput.Location;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Fills one {@link TaskInput} from the nodes that hold its rows. Each holder is asked for a bounded amount at a time,
 * and for no more while the input is busy with the disk. If a holder is slow, the gateway has its pieces made again
 * elsewhere and sends a new list; what has arrived from the others is kept. Lives on the control thread.
 */
public final class Fetcher {
    public interface Client {
        void fetched();

        /** These pieces are late, or else {@code gone}. */
        void stalled(List<Long> pieces, boolean gone);

        /** Since the given time, this holder has kept the fetch waiting far longer than the others did. */
        default void lagged(int holder, long since) {}

        /** It goes on waiting, but these holders do not even answer pings. Told again and again while that lasts. */
        default void cutOffFrom(List<Integer> holders) {}

        /** It is about to give up, for want of any word from these holders. */
        default void unreached(List<Integer> holders) {}

        /** Nothing has come for long. Perhaps only this node cannot reach the holders. */
        void gaveUp();

        void failed(Throwable failure);
    }

    static final long MOST_MESSAGE_BYTES = 1 << 20;

    private static final long FIRST_PATIENCE = 8 * MILLISECOND;
    private static final long LEAST_GIVE_UP = 3 * SECOND;
    private static final long MOST_GIVE_UP = 30 * SECOND;
    private static final int FEW_HOLDERS = 2;
    private static final long ASK_AGAIN = 250 * MILLISECOND;
    private static final long PROBE_AFTER = SECOND;
    private static final int LAGGING_TIMES_USUAL = 3;

    private record Key(int input, long id) {}

    private record Lot(int input, int number) {}

    /** How far one location has been read. */
    private static final class Transfer {
        final TaskInput.Source source;
        Location location;
        long cursor;
        boolean asked;
        boolean dropped;

        /** Its rows were fetched from the pieces that it replaced, and so cannot be taken out of the input alone. */
        boolean inherited;

        Transfer(int input) {
            this.source = new TaskInput.Source(input);
        }

        Lot lot() {
            return new Lot(source.input, location.lot());
        }
    }

    private record Request(int holder, Message.Fetch message, List<Transfer> transfers, long sentAt) {}

    private final FetchRequests requests;
    private final Host host;
    private final QueryId query;
    private final long firstPatience;
    private final long giveUpNanos;
    private final TaskInput input;
    private final Client client;
    private final Map<Key, Transfer> transfers = new LinkedHashMap<>();
    private final List<Request> open = new ArrayList<>();

    /** How long each holder took over its first answer. */
    private final Map<Integer, Long> firstLatency = new HashMap<>();

    /** All that timers hold. They cannot be cancelled, and would keep the input's pages alive after its budget has closed. */
    private final AtomicReference<Fetcher> untilStopped = new AtomicReference<>(this);

    private Map<Integer, List<Location>> needed;
    private int holders;
    private long waited;
    private long lastArrivalAt;
    /** When a holder last said that it is serving others first. To give up and ask again would only lengthen its line. */
    private long queuedAt;

    private boolean storing;
    private boolean mustStartOver;
    private boolean over;

    /** Patience grows with the query, or a holder with a long queue would be given ever more to make again and serve. */
    public Fetcher(FetchRequests requests, QueryId query, long queryAgeNanos, TaskInput input, Client client) {
        this.requests = requests;
        this.host = requests.post().host();
        this.query = query;
        this.firstPatience = FIRST_PATIENCE + requests.tempo().slackNanos();
        this.giveUpNanos = Math.clamp(queryAgeNanos / 2, LEAST_GIVE_UP, MOST_GIVE_UP);
        this.input = input;
        this.client = client;
    }

    /** Starts, or carries on with a new list of the pieces that make up each input. */
    public void need(Map<Integer, List<Location>> locations) {
        if (needed == null) {
            checkAfter(firstPatience);
            watchForLag(0);
            after(PROBE_AFTER, Fetcher::probeLinks);
        }
        needed = locations;
        Map<Key, Transfer> replaced = new LinkedHashMap<>(transfers);
        List<Transfer> added = new ArrayList<>();
        transfers.clear();
        locations.forEach((number, all) -> all.forEach(location -> {
            Key key = new Key(number, location.id());
            Transfer known = replaced.remove(key);
            Transfer transfer = known == null ? new Transfer(number) : known;
            transfer.location = location;
            transfers.put(key, transfer);
            if (known == null) {
                added.add(transfer);
            }
        }));
        replace(replaced.values(), added);
        for (Request request : List.copyOf(open)) {
            if (request.transfers().stream().allMatch(transfer -> transfer.dropped)) {
                requests.forget(request.message());
                open.remove(request);
            }
        }
        holders = holdersOf(transfers.values());
        advance();
    }

    public void stop() {
        over = true;
        untilStopped.set(null);
        open.forEach(request -> requests.forget(request.message()));
        open.clear();
    }

    /**
     * Within a lot, the new pieces hold the same rows as the old. So if the old were read to the end, there is nothing
     * to fetch. Otherwise a reader that had spilled would begin again whenever any other reader gave up on a holder.
     */
    private void replace(Collection<Transfer> old, List<Transfer> added) {
        Map<Lot, Boolean> wasRead = new HashMap<>();
        old.forEach(transfer -> wasRead.merge(transfer.lot(), transfer.cursor == Part.END, Boolean::logicalAnd));
        for (Transfer transfer : old) {
            transfer.dropped = true;
            if (!wasRead.get(transfer.lot())) {
                mustStartOver |= transfer.inherited || !input.remove(transfer.source);
            }
        }
        for (Transfer transfer : added) {
            if (wasRead.getOrDefault(transfer.lot(), false)) {
                transfer.cursor = Part.END;
                transfer.inherited = true;
            }
        }
    }

    private void advance() {
        if (over || storing) {
            return;
        }
        if (mustStartOver) {
            mustStartOver = false;
            transfers.values().forEach(transfer -> transfer.dropped = true);
            transfers.clear();
            input.clear();
            need(needed);
        } else if (input.isBufferFull()) {
            store();
        } else if (transfers.values().stream().allMatch(transfer -> transfer.cursor == Part.END)) {
            stop();
            client.fetched();
        } else {
            ask();
        }
    }

    private void ask() {
        Map<Integer, List<Transfer>> byHolder = new TreeMap<>();
        for (Transfer transfer : transfers.values()) {
            if (!transfer.asked && transfer.cursor >= 0) {
                transfer.asked = true;
                byHolder.computeIfAbsent(transfer.location.node(), _ -> new ArrayList<>())
                        .add(transfer);
            }
        }
        long window = Math.max(1, input.mostBufferedBytes() / 2 / holders);
        byHolder.forEach((holder, its) -> {
            long mostBytes = holder == host.self() ? window : Math.min(window, MOST_MESSAGE_BYTES);
            List<Message.Fetch.Range> ranges = its.stream()
                    .map(each -> new Message.Fetch.Range(each.location.id(), each.location.pieces(), each.cursor))
                    .toList();
            Request request = new Request(
                    holder,
                    new Message.Fetch(query, host.random(), input.selection(), ranges, mostBytes),
                    its,
                    host.nanos());
            open.add(request);
            send(request);
        });
    }

    private void send(Request request) {
        requests.send(
                request.holder(),
                request.message(),
                answer -> requests.post().decide(query, () -> orFail(() -> receive(request, answer.parts()))),
                () -> queuedAt = waited);
    }

    private void orFail(Runnable step) {
        try {
            step.run();
        } catch (SqlException noRoom) {
            if (over) {
                throw noRoom;
            }
            fail(noRoom);
        }
    }

    private void receive(Request request, List<Part> parts) {
        noteIfLagging(request);
        open.removeIf(other -> other == request);
        firstLatency.putIfAbsent(request.holder(), host.nanos() - request.sentAt());
        request.transfers().forEach(transfer -> transfer.asked = false);
        List<Long> gone = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            Transfer transfer = request.transfers().get(index);
            if (transfer.dropped) {
                continue;
            }
            transfer.cursor = parts.get(index).cursor();
            if (transfer.cursor == Part.GONE) {
                gone.add(transfer.location.id());
            } else {
                input.add(transfer.source, parts.get(index).pages());
                lastArrivalAt = waited;
            }
        }
        if (!gone.isEmpty()) {
            client.stalled(gone, true);
        }
        advance();
    }

    private void store() {
        storing = true;
        // A holder that is behind may have stopped. If its rows were mixed in, all would have to be fetched again.
        Runnable work = input.takeBuffer(transfers.values().stream()
                .filter(transfer -> transfer.cursor != Part.END)
                .map(transfer -> transfer.source)
                .toList());
        host.read(() -> {
            try {
                work.run();
                requests.post().decideSoon(query, () -> {
                    storing = false;
                    orFail(this::advance);
                });
            } catch (RuntimeException | Error failure) {
                requests.post().decideSoon(query, () -> fail(failure));
            }
        });
    }

    private void fail(Throwable failure) {
        if (!over) {
            stop();
            client.failed(failure);
        }
    }

    /** A holder is judged by its peers: if most are late, it is more likely this node that is slow. */
    private void noteIfLagging(Request request) {
        if (firstLatency.size() * 2 < holders
                || open.size() > Math.max(1, holders / 4)
                || request.holder() == host.self()
                || request.transfers().stream()
                        .allMatch(transfer -> transfer.dropped || transfer.location.beingRemade())) {
            return;
        }
        long[] others = firstLatency.entrySet().stream()
                .filter(entry -> entry.getKey() != request.holder())
                .mapToLong(Map.Entry::getValue)
                .sorted()
                .toArray();
        if (others.length > 0) {
            client.lagged(request.holder(), request.sentAt() + LAGGING_TIMES_USUAL * others[others.length / 2]);
        }
    }

    private void watchForLag(long age) {
        long delay = Math.clamp(age / 4, firstPatience, ASK_AGAIN);
        after(delay, fetcher -> {
            fetcher.open.forEach(fetcher::noteIfLagging);
            fetcher.watchForLag(age + delay);
        });
    }

    /** An old query is slow to give up, for the sake of busy holders. One that cannot be reached needs no such patience. */
    private void probeLinks() {
        List<Integer> silent =
                lateHolders().stream().filter(requests.links()::probe).toList();
        if (!silent.isEmpty()) {
            client.cutOffFrom(silent);
        }
        after(ASK_AGAIN, Fetcher::probeLinks);
    }

    private List<Integer> lateHolders() {
        return open.stream()
                .filter(request -> request.holder() != host.self() && host.nanos() - request.sentAt() >= PROBE_AFTER)
                .map(Request::holder)
                .distinct()
                .toList();
    }

    private void checkAfter(long delay) {
        after(delay, fetcher -> fetcher.check(delay));
    }

    private void after(long delay, Consumer<Fetcher> step) {
        AtomicReference<Fetcher> target = untilStopped;
        requests.post()
                .decideAfter(
                        delay, query, () -> Optional.ofNullable(target.get()).ifPresent(step));
    }

    private void check(long delay) {
        waited += delay;
        List<Transfer> outstanding = transfers.values().stream()
                .filter(transfer -> transfer.cursor != Part.END)
                .toList();
        if (storing
                || outstanding.stream().allMatch(transfer -> transfer.location.beingRemade())
                        && waited - lastArrivalAt > giveUpNanos) {
            lastArrivalAt = waited;
        }
        if (waited - Math.max(lastArrivalAt, queuedAt) > giveUpNanos) {
            // One that has only just been asked, for a piece that was made again, is not to blame.
            List<Integer> late = lateHolders();
            stop();
            client.unreached(outstanding.stream()
                    .filter(transfer -> transfer.cursor != Part.GONE && !transfer.location.beingRemade())
                    .map(transfer -> transfer.location.node())
                    .distinct()
                    .filter(late::contains)
                    .toList());
            // If the holders are few, perhaps only the gateway can reach them.
            if (holdersOf(outstanding) <= FEW_HOLDERS) {
                report(outstanding, true);
            }
            client.gaveUp();
            return;
        }
        if (!storing) {
            report(
                    outstanding.stream()
                            .filter(transfer -> transfer.cursor == Part.GONE)
                            .toList(),
                    true);
            if (2 * outstanding.size() <= transfers.size() || waited > 4 * firstPatience) {
                report(unanswered(), false);
            }
        }
        // While answers keep coming the rest are probably on their way, and a second copy would only take room.
        if (!over && delay >= ASK_AGAIN && waited - lastArrivalAt > ASK_AGAIN) {
            open.forEach(this::send);
        }
        checkAfter(Math.min(waited, ASK_AGAIN * giveUpNanos / LEAST_GIVE_UP));
    }

    /** Those whose holders have had time to answer. A long transfer that is making headway is not stalled. */
    private List<Transfer> unanswered() {
        return open.stream()
                .filter(request -> host.nanos() - request.sentAt() >= firstPatience / 2)
                .flatMap(request -> request.transfers().stream())
                .filter(transfer -> !transfer.dropped)
                .toList();
    }

    private void report(List<Transfer> late, boolean gone) {
        if (!late.isEmpty()) {
            client.stalled(
                    late.stream()
                            .map(transfer -> transfer.location.id())
                            .distinct()
                            .toList(),
                    gone);
        }
    }

    private static int holdersOf(Collection<Transfer> some) {
        return (int) some.stream()
                .mapToInt(transfer -> transfer.location.node())
                .distinct()
                .count();
    }
}
