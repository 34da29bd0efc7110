package dev.tideline.drill.faults;

import dev.tideline.cli.LocalCluster;
import dev.tideline.drill.clients.DrillWorkload;
import dev.tideline.drill.clients.Gateways;
import dev.tideline.drill.clients.Observer;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.history.Event.Demand;
import dev.tideline.drill.history.Recorder;
import dev.tideline.drill.model.Load;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/** Imposes one fault at a time on real processes, and waits for the cluster to be whole before the next. */
public final class Saboteur {
    private static final Duration HOLD = Duration.ofSeconds(12);
    private static final Duration STALL = Duration.ofMillis(1500);
    private static final Duration CALM = Duration.ofSeconds(2);

    private final LocalCluster cluster;
    private final DrillWorkload workload;
    private final Gateways gateways;
    private final Observer observer;
    private final Recorder recorder;
    private final Random random;
    private final LateStarters lateStarters;
    private List<Integer> lost = List.of();

    /** A fault that has been lifted, but not yet healed. */
    private record Blow(List<Integer> nodes, Demand demand, long start, long lifted) {}

    public Saboteur(LocalCluster cluster, DrillWorkload workload, Gateways gateways, Recorder recorder, long seed) {
        this.cluster = cluster;
        this.workload = workload;
        this.gateways = gateways;
        this.observer = new Observer(gateways);
        this.recorder = recorder;
        this.random = new Random(seed);
        this.lateStarters = new LateStarters(cluster, workload, gateways, observer, random);
    }

    /** The nodes that have not been lost for good. */
    public List<Integer> survivors() {
        return cluster.inService().stream().filter(node -> !lost.contains(node)).toList();
    }

    /** Deals each kind once, and then again in new orders until the time is up or the cluster fails to heal. */
    public void run(List<FaultKind> kinds, Duration duration) throws IOException, InterruptedException {
        long end = System.nanoTime() + duration.toNanos();
        List<FaultKind> deck = new ArrayList<>(kinds);
        for (int dealt = 0; dealt < deck.size() || System.nanoTime() - end < 0; dealt++) {
            if (dealt > 0 && dealt % deck.size() == 0) {
                Collections.shuffle(deck, random);
            }
            if (!lost.isEmpty() && !replaceLostNodes()) {
                return;
            }
            Thread.sleep(CALM);
            FaultKind kind = deck.get(dealt % deck.size());
            if (!deal(kind)) {
                return;
            }
        }
    }

    /** A fault of several steps may find on its way that the cluster does not heal. */
    private boolean deal(FaultKind kind) throws IOException, InterruptedException {
        long start = recorder.now();
        try {
            return kind == FaultKind.RESHAPE ? reshape() : recover(kind.name(), impose(kind));
        } catch (IllegalStateException trouble) {
            long now = recorder.now();
            recorder.add(new Event.Fault(
                    kind.name(), cluster.inService(), Demand.STAY_CORRECT, start, now, now, trouble.toString()));
            return false;
        }
    }

    /** The last seed may not be drained, so one seed is always passed over. */
    private boolean reshape() throws IOException, InterruptedException {
        int leaver = victims(2).stream()
                .filter(node -> node != LocalCluster.VOTERS)
                .findFirst()
                .orElseThrow();
        Reshaper reshaper = Reshaper.begin(cluster, gateways, leaver);
        Thread.sleep(random.nextInt(600));
        if (!recover(FaultKind.RESHAPE.name(), impose(FaultKind.RESHAPE))) {
            return false;
        }
        boolean drained = reshaper.awaitDrained();
        long start = recorder.now();
        if (!drained) {
            recorder.add(new Event.Fault(
                    "DRAIN", List.of(leaver), Demand.STAY_CORRECT, start, start, start, "the drain never ended"));
            return false;
        }
        reshaper.destroyLeaver();
        Thread.sleep(CALM);
        return recover("RETIREMENT", new Blow(List.of(leaver), Demand.SERVE, start, recorder.now()));
    }

    private boolean replaceLostNodes() {
        long now = recorder.now();
        Blow arrival = new Blow(lost, Demand.STAY_CORRECT, now, now);
        lost = List.of();
        return recover("REPLACEMENTS", arrival);
    }

    private boolean recover(String kind, Blow blow) {
        String trouble;
        try {
            List<Integer> died = survivors().stream()
                    .filter(node -> !blow.nodes().contains(node)
                            && cluster.process(node).isEmpty())
                    .toList();
            cluster.start(survivors());
            trouble = died.isEmpty() ? observer.awaitWhole(survivors()) : "nodes " + died + " died unharmed";
        } catch (IllegalStateException e) {
            trouble = e.getMessage();
        }
        long settled = recorder.now();
        recorder.add(new Event.Fault(kind, blow.nodes(), blow.demand(), blow.start(), blow.lifted(), settled, trouble));
        System.out.printf(
                "%-14s %-22s for %4.1f s, then %s after %.1f s%n",
                kind,
                blow.nodes(),
                (blow.lifted() - blow.start()) / 1e6,
                trouble.isEmpty() ? "whole" : trouble,
                (settled - blow.lifted()) / 1e6);
        return trouble.isEmpty();
    }

    private Blow impose(FaultKind kind) throws IOException, InterruptedException {
        List<Integer> nodes = switch (kind) {
            case BLACKOUT, AMBUSH -> holdersOfOnePartition();
            case FLURRY, RESTART_ALL, LATE_HOLDER, TORN_WRITES, FOREIGN_DISKS, PAUSED_COMMITTER -> cluster.inService();
            case FORMER_VOTERS -> lateStarters.makeUpNineNodes();
            case LOSE_TWO, RESHAPE -> victims(2);
            case CUT_LINKS, LOST_PACKETS, CUT_OFF -> victims(1);
            case SLOW_LEADER, HALF_CUT_LEADER -> leaderAndVoter();
            case HICCUPS -> leaderAndVoterAfterStalls();
            default -> victims(random.nextInt(4) == 0 ? 1 : 2);
        };
        // A statement takes milliseconds, so at the usual pace a fault would seldom catch one half done.
        workload.rush();
        long start = recorder.now();
        switch (kind) {
            case CRASH, RESHAPE -> crash(nodes);
            case PAUSE -> pause(nodes, HOLD.plusSeconds(random.nextInt(3) == 0 ? 33 : 0));
            case STOP -> {
                nodes.parallelStream().forEach(cluster::stop);
                Thread.sleep(HOLD);
            }
            case SLOW -> slow(nodes);
            case EMPTY_DISK -> destroy(nodes);
            case OLD_DISK -> turnBackDisks(nodes);
            case FLIPPED_BYTES -> flipBytes(nodes);
            case BLACKOUT, HICCUPS -> pause(nodes, HOLD);
            case CUT_LINKS -> cut(nodes.getFirst(), 3, 0);
            case LOST_PACKETS -> cut(nodes.getFirst(), Integer.MAX_VALUE, 1401);
            case CUT_OFF -> cut(nodes.getFirst(), Integer.MAX_VALUE, 0);
            case SLOW_LEADER -> slowLeader(nodes);
            case HALF_CUT_LEADER -> halfCut(nodes.getFirst(), nodes.getLast());
            case AMBUSH -> ambush(nodes);
            case FLURRY -> flurry();
            case RESTART_ALL -> cluster.kill(nodes);
            case LATE_HOLDER -> lateStarters.lateHolder();
            case FORMER_VOTERS -> lateStarters.formerVoters();
            case TORN_WRITES -> cutPower(nodes);
            case FOREIGN_DISKS -> bringForeignDisks();
            case PAUSED_COMMITTER -> new PausedCommitter(cluster, workload, observer, random).impose();
            case LOSE_TWO -> {
                destroy(nodes);
                lost = nodes;
            }
        }
        Demand demand = switch (kind) {
            case BLACKOUT -> Demand.NAME_THE_PARTITION;
            case AMBUSH, FLURRY, RESTART_ALL, LATE_HOLDER, FORMER_VOTERS -> Demand.STAY_CORRECT;
            case TORN_WRITES, FOREIGN_DISKS, PAUSED_COMMITTER -> Demand.STAY_CORRECT;
            default -> Demand.SERVE;
        };
        return new Blow(nodes, demand, start, recorder.now());
    }

    private void crash(List<Integer> nodes) throws InterruptedException {
        cluster.kill(nodes);
        Thread.sleep(HOLD);
    }

    private void destroy(List<Integer> nodes) throws IOException, InterruptedException {
        crash(nodes);
        wipe(nodes);
    }

    private void pause(List<Integer> nodes, Duration duration) throws InterruptedException {
        signal(nodes, Signal.STOP);
        Thread.sleep(duration);
        signal(nodes, Signal.CONTINUE);
    }

    /** Another node must name the fault before it is lifted. */
    private void cut(int node, int links, int leastBytes) throws IOException, InterruptedException {
        List<Integer> others = victims(cluster.inService().size()).stream()
                .filter(other -> other != node)
                .limit(links)
                .toList();
        try {
            new Links(cluster).cut(node, others, leastBytes);
            Thread.sleep(HOLD);
            observer.requireFault(others.getFirst(), node, "no link");
        } finally {
            new Links(cluster).heal();
        }
    }

    private List<Integer> leaderAndVoterAfterStalls() throws InterruptedException {
        int gateway = cluster.inService().getFirst();
        List<Integer> stalling = observer.nodesWhere(gateway, "voter AND NOT leader").stream()
                .limit(3)
                .toList();
        for (int stall = 0; stall < 2; stall++) {
            long start = recorder.now();
            pause(stalling, STALL);
            Thread.sleep(STALL);
            long end = recorder.now();
            recorder.add(new Event.Fault("STALL", stalling, Demand.STAY_CORRECT, start, end, end, ""));
        }
        return leaderAndVoter();
    }

    private List<Integer> leaderAndVoter() {
        int gateway = cluster.inService().getFirst();
        Set<Integer> leader = observer.nodesWhere(gateway, "leader");
        return observer.nodesWhere(gateway, "voter").stream()
                .sorted(Comparator.comparing(node -> !leader.contains(node)))
                .limit(2)
                .toList();
    }

    private void slowLeader(List<Integer> nodes) throws InterruptedException {
        int witness = cluster.inService().stream()
                .filter(node -> !nodes.contains(node))
                .findFirst()
                .orElseThrow();
        try (var _ = new Throttle(processes(nodes))) {
            Thread.sleep(HOLD);
            if (observer.nodesWhere(witness, "leader").stream().anyMatch(nodes::contains)) {
                throw new IllegalStateException("One of the slow nodes " + nodes + " still leads");
            }
        }
    }

    private void halfCut(int leader, int paused) throws IOException, InterruptedException {
        List<Integer> lostVoters = observer.nodesWhere(leader, "voter").stream()
                .filter(node -> node != leader && node != paused)
                .skip(1)
                .toList();
        try {
            new Links(cluster).cut(leader, lostVoters, 0);
            pause(List.of(paused), HOLD);
        } finally {
            new Links(cluster).heal();
        }
    }

    private void slow(List<Integer> nodes) throws InterruptedException {
        try (var _ = new Throttle(processes(nodes))) {
            Thread.sleep(HOLD);
        }
    }

    /** The nodes return at once, while the others still remember what those disks had promised. */
    private void turnBackDisks(List<Integer> nodes) throws IOException, InterruptedException {
        signal(nodes, Signal.STOP);
        for (int node : nodes) {
            Disks.backUp(cluster.dataDirectory(node));
        }
        signal(nodes, Signal.CONTINUE);
        Thread.sleep(HOLD);
        workload.rush();
        cluster.kill(nodes);
        for (int node : nodes) {
            Disks.restore(cluster.dataDirectory(node));
        }
    }

    /** Damage that nobody has noticed by the end is undone. Left there, it would add to the next fault's two disks. */
    private void flipBytes(List<Integer> nodes) throws IOException, InterruptedException {
        List<Disks.Flip> flips = new ArrayList<>();
        for (int node : nodes) {
            flips.addAll(Disks.flipBytes(cluster.dataDirectory(node), new Random(random.nextLong())));
        }
        // A restart empties the caches, and makes the node read its metadata.
        List<Integer> restarting = nodes.subList(random.nextInt(4) == 0 ? 1 : 0, nodes.size());
        cluster.kill(restarting);
        cluster.start(restarting);
        Thread.sleep(HOLD);
        for (Disks.Flip flip : flips) {
            flip.undo();
        }
    }

    private void cutPower(List<Integer> nodes) throws IOException {
        cluster.kill(nodes);
        int torn = 0;
        for (int node : nodes) {
            torn += TornLog.tear(cluster.dataDirectory(node), random) ? 1 : 0;
        }
        if (torn == 0) {
            throw new IllegalStateException("No node has a log to tear.");
        }
    }

    /** Those that vote now come first. Earlier faults may have drained the first five, which leaves only the restart. */
    private void bringForeignDisks() throws IOException, InterruptedException {
        Set<Integer> voters = observer.nodesWhere(cluster.inService().getFirst(), "voter");
        List<Integer> nodes = victims(cluster.inService().size()).stream()
                .filter(ForeignDisks::hasLog)
                .sorted(Comparator.comparing(node -> !voters.contains(node)))
                .toList();
        if (nodes.size() < 2) {
            cluster.kill(cluster.inService());
        } else {
            new ForeignDisks(cluster).restartWith(nodes.get(0), nodes.get(1));
        }
    }

    /** A write acknowledged on two copies, with the third still on its way, does not survive this. */
    private void ambush(List<Integer> nodes) throws IOException, InterruptedException {
        signal(nodes.subList(0, 1), Signal.STOP);
        Thread.sleep(random.nextInt(1_000, 3_000));
        cluster.kill(nodes);
        wipe(nodes.subList(1, nodes.size()));
    }

    /** Losing the catalog's quorum in the middle of a commit is what leaves a write's outcome unknown. */
    private void flurry() throws InterruptedException {
        for (int round = 0; round < 5; round++) {
            List<Integer> nodes = victims(3);
            workload.rush();
            pause(nodes, round == 0 ? HOLD : Duration.ofMillis(random.nextInt(3_000)));
            if (random.nextBoolean()) {
                Thread.sleep(random.nextInt(50));
                cluster.kill(nodes);
                cluster.start(nodes);
            }
        }
    }

    /** Half of the time, the catalog's leader is among them. */
    private List<Integer> victims(int count) {
        List<Integer> nodes = new ArrayList<>(cluster.inService());
        Collections.shuffle(nodes, random);
        if (random.nextBoolean()) {
            Set<Integer> leader = observer.nodesWhere(0, "leader");
            nodes.sort(Comparator.comparing(node -> !leader.contains(node)));
        }
        return List.copyOf(nodes.subList(0, count));
    }

    /** The three nodes that share the most segments, of those that leave the catalog a quorum. */
    private List<Integer> holdersOfOnePartition() {
        Set<Integer> voters = observer.nodesWhere(0, "voter");
        List<Integer> holders = new ArrayList<>(observer.holders(0, Load.EVENTS).stream()
                .filter(nodes -> nodes.size() == 3 && !voters.containsAll(nodes))
                .collect(Collectors.groupingBy(nodes -> nodes, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow(() -> new IllegalStateException("No partition has a holder that does not vote."))
                .getKey());
        Collections.shuffle(holders, random);
        return holders;
    }

    private void wipe(List<Integer> nodes) throws IOException {
        for (int node : nodes) {
            Disks.wipe(cluster.dataDirectory(node));
        }
    }

    private void signal(List<Integer> nodes, Signal signal) {
        processes(nodes).forEach(signal::send);
    }

    private List<ProcessHandle> processes(List<Integer> nodes) {
        return nodes.stream().flatMap(node -> cluster.process(node).stream()).toList();
    }
}
