package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Piece;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Shuffled;
import dev.tideline.dataflow.protocol.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * The merge tree. Each cell's units go to a relay in that cell, which schedules them and merges their pieces. If the
 * cells are many, there is a further level of relays, each for a few cells. A relay that falls silent is doubled.
 */
public final class RelayTree implements Coordinator {
    /** A job this small touches too few nodes to repay the extra hop. */
    private static final int MOST_DIRECT_UNITS = 32;

    private static final int MOST_BRANCHES = 16;
    private static final int MOST_RELAYS_TRIED = 3;
    private static final long SLACK = 10 * MILLISECOND;

    private static final class Branch {
        final int cell;
        final int relay;
        final int attempt;
        final int[] units;
        final long startedAt;
        long heardAt;
        boolean replaced;
        boolean stranded;

        Branch(int cell, int relay, int attempt, int[] units, long now) {
            this.cell = cell;
            this.relay = relay;
            this.attempt = attempt;
            this.units = units;
            this.startedAt = now;
            this.heardAt = now;
        }
    }

    private final Switchboard switchboard;
    private final QueryId query;
    private final Job job;
    private final byte[] definition;
    private final List<Unit> units;
    private final Client client;
    private final Ledger ledger;
    private final AwakeClock clock;
    private final int nodeCount;
    private final Map<JobId, Branch> branches = new LinkedHashMap<>();
    private int cellsPerBranch;
    private boolean rollCall;
    private boolean stopped;

    RelayTree(Switchboard switchboard, QueryId query, Job job, byte[] definition, List<Unit> units, Client client) {
        this.switchboard = switchboard;
        this.query = query;
        this.job = job;
        this.definition = definition;
        this.units = units;
        this.client = client;
        this.ledger = new Ledger(units.size(), job.output().idempotent());
        this.clock = new AwakeClock(switchboard.host());
        this.nodeCount = switchboard.host().nodeCount();
    }

    static boolean suits(List<Unit> units, int nodeCount) {
        return Cells.count(nodeCount) > 1
                && units.size() > MOST_DIRECT_UNITS
                && units.stream().anyMatch(unit -> cellOf(unit, nodeCount) != cellOf(units.getFirst(), nodeCount));
    }

    /** A gateway keeps to the same relays, whose connections are warm. */
    public static int usualRelay(int cell, int gateway) {
        return cell * Cells.NODES_PER_CELL + (gateway + 1) % Cells.NODES_PER_CELL;
    }

    /** How often a relay of this age speaks, if only to show that it is awake. */
    public static long reportInterval(long ageNanos) {
        return Math.clamp(ageNanos / 8, 8 * MILLISECOND, 200 * MILLISECOND);
    }

    @Override
    public void start() {
        TreeMap<Integer, List<Integer>> byCell = new TreeMap<>();
        for (int unit = 0; unit < units.size(); unit++) {
            byCell.computeIfAbsent(cellOf(units.get(unit), nodeCount), _ -> new ArrayList<>())
                    .add(unit);
        }
        cellsPerBranch = byCell.size() <= MOST_BRANCHES ? 1 : (int) Math.ceil(Math.sqrt(byCell.size()));
        Shuffled shuffled = client.shuffled();
        for (List<Integer> cells : byCell.keySet().stream()
                .gather(Gatherers.windowFixed(cellsPerBranch))
                .toList()) {
            int[] numbers = cells.stream()
                    .flatMap(cell -> byCell.get(cell).stream())
                    .mapToInt(Integer::intValue)
                    .toArray();
            delegate(cells.get(query.gateway() % cells.size()), 0, numbers, shuffled);
        }
        clock.scheduleTick(this::tick);
    }

    @Override
    public void receive(int from, Message.ToCoordinator message) {
        switch (message) {
            case Message.Relayed relayed -> receive(branches.get(message.job()), relayed);
            case Message.Unserved unserved -> client.unserved(unserved.pieces(), unserved.lost());
            case Message.Stranded _ -> stranded(branches.get(message.job()));
            case Message.Failed failed
            when failed.state() == SqlState.UNREACHABLE && hasHopefulRival(branches.get(failed.job())) ->
                // It may be the relay that is cut off, and its rival has yet to say.
                remove(failed.job());
            case Message.Failed failed -> {
                stop();
                client.failed(new SqlException(failed.state(), failed.message()));
            }
            default -> throw new IllegalStateException("Not a relay's message: " + message.getClass());
        }
    }

    @Override
    public void rollCall() {
        rollCall = true;
        branches.forEach((id, branch) -> switchboard.post().send(branch.relay, new Message.Proceed(id, true)));
    }

    @Override
    public void rerouted() {
        Shuffled shuffled = client.shuffled();
        branches.forEach((id, branch) ->
                switchboard.post().send(branch.relay, new Message.Reroute(id, neededBy(branch.units, shuffled))));
    }

    @Override
    public void stop() {
        stopped = true;
        List.copyOf(branches.keySet())
                .forEach(id -> switchboard.post().send(remove(id).relay, new Message.Dismiss(id)));
    }

    private void receive(Branch branch, Message.Relayed relayed) {
        branch.heardAt = clock.now();
        client.attempted(relayed.counts());
        if (relayed.counts().tasks() > 0) {
            branch.stranded = false;
            client.progressed();
        }
        for (Piece local : relayed.pieces()) {
            Piece piece = local.renumbered(branch.units);
            int[] counted = ledger.offer(piece.units());
            if (counted.length > 0) {
                client.accepted(piece, counted);
            } else {
                client.attempted(new Counts(0, 0, 0, piece.units().length));
            }
        }
        if (relayed.done() || ledger.isComplete()) {
            finish(relayed.job(), branch);
        } else if (relayed.paused() && !client.congested()) {
            switchboard.post().send(branch.relay, new Message.Proceed(relayed.job(), rollCall));
        }
    }

    /** A partition is unreachable only if the gateway cannot reach it either. */
    private void stranded(Branch branch) {
        branch.stranded = true;
        if (!branch.replaced && branch.relay != switchboard.host().self()) {
            replace(branch);
        } else if (branches.values().stream().allMatch(other -> other.stranded || other.replaced)) {
            client.stranded();
        }
    }

    private boolean hasHopefulRival(Branch branch) {
        return branch.replaced
                && branches.values().stream()
                        .noneMatch(rival -> rival.cell == branch.cell && rival.stranded && !rival.replaced);
    }

    private void finish(JobId id, Branch branch) {
        remove(id);
        for (Branch rival : branches.values()) {
            if (rival.cell == branch.cell && rival.replaced && rival.attempt < branch.attempt) {
                switchboard.suspicion().overtaken(rival.relay);
            }
        }
        if (ledger.isComplete()) {
            stop();
            client.completed();
        } else if (!branch.replaced) {
            // Some of its pieces may have been lost, or refused for overlapping a rival's.
            replace(branch);
        }
    }

    private void tick() {
        if (stopped) {
            return;
        }
        long now = clock.now();
        for (Branch branch : List.copyOf(branches.values())) {
            long patience = job.policy().hedging()
                    ? (2 * reportInterval(now - branch.startedAt) + SLACK) << Math.min(branch.attempt, 5)
                    : SECOND;
            boolean gone =
                    now - branch.heardAt > patience || switchboard.suspicion().isDown(branch.relay);
            if (gone && !branch.replaced) {
                replace(branch);
            }
        }
        clock.scheduleTick(this::tick);
    }

    private void replace(Branch branch) {
        branch.replaced = true;
        int[] missing = Arrays.stream(branch.units)
                .filter(unit -> !ledger.isCounted(unit))
                .toArray();
        if (missing.length > 0) {
            boolean hedge = job.policy().hedging() && branches.containsValue(branch);
            client.attempted(new Counts(0, hedge ? 0 : 1, hedge ? 1 : 0, 0));
            delegate(
                    branch.cell,
                    Math.max(branch.attempt + 1, branch.stranded ? MOST_RELAYS_TRIED : 0),
                    missing,
                    client.shuffled());
        }
    }

    private void delegate(int cell, int attempt, int[] numbers, Shuffled shuffled) {
        int relay = chooseRelay(cell, attempt);
        JobId id = switchboard.register(query, this);
        branches.put(id, new Branch(cell, relay, attempt, numbers, clock.now()));
        List<Unit> delegated = Arrays.stream(numbers).mapToObj(units::get).toList();
        switchboard.involve(
                relay,
                query,
                new Message.Delegate(
                        id, definition, delegated, neededBy(numbers, shuffled), rollCall, client.queryAgeNanos()));
    }

    private Shuffled neededBy(int[] numbers, Shuffled shuffled) {
        return shuffled.neededBy(
                Arrays.stream(numbers).mapToObj(unit -> units.get(unit).work()));
    }

    private static int cellOf(Unit unit, int nodeCount) {
        return unit.replicas().isEmpty() ? 0 : Cells.of(unit.replicas().getFirst(), nodeCount);
    }

    /** If three fail it, this node does the job itself. A relay for several cells is not also its own cell's. */
    private int chooseRelay(int cell, int attempt) {
        Suspicion suspicion = switchboard.suspicion();
        int self = switchboard.host().self();
        for (int offset = 0; attempt < MOST_RELAYS_TRIED && offset < Cells.NODES_PER_CELL; offset++) {
            int node = usualRelay(cell, query.gateway() + 5 * attempt + offset + (cellsPerBranch > 1 ? 15 : 0));
            if (!suspicion.isDown(node)
                    && !suspicion.isSlow(node)
                    && !client.shunned().contains(node)) {
                return node;
            }
        }
        return self;
    }

    private Branch remove(JobId id) {
        switchboard.unregister(id);
        return branches.remove(id);
    }
}
