package dev.tideline.catalog.fence;

import dev.tideline.catalog.fence.VoterReport.Standing;
import dev.tideline.transport.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a starting voter has heard, and whether that is enough. Three voters held each commit, and any two disks may be
 * old or empty, so it must be sure to have heard a holder with a good disk. docs/operate/restarts.md has the argument.
 */
public record Reports(int self, VoterReport own, Map<Integer, VoterReport> others) {
    private static final int MAJORITY = 3;

    /** From the weakest to the strongest. */
    public enum Evidence {
        TOO_LITTLE,
        /** All five have answered, so all three holders have, and one of those has a good disk. */
        EVERY_VOTER,
        /** Three have caught up since they started, so their disks are good, and one of them is a holder. */
        THREE_CURRENT
    }

    /** A disk of another catalog holds nothing of this one, however far its terms and its log have got. */
    public Reports {
        long catalog = catalog(own, others.values());
        others = new HashMap<>(others);
        others.replaceAll(
                (_, report) -> VoterReport.areOthers(report.catalog(), catalog) ? report.asLost(own.groups()) : report);
        // One that is about to find itself superseded is taken to be silent, or it would set a floor that nobody
        // reaches.
        Collection<VoterReport> heard = List.copyOf(others.values());
        others.values().removeIf(report -> report.standing() != Standing.CURRENT && areServingWithout(heard, report));
    }

    /** The identity of this voter's catalog. If its disk names none, it is the one that most whole disks name, or 0. */
    public long catalog() {
        return catalog(own, others.values());
    }

    private static long catalog(VoterReport own, Collection<VoterReport> others) {
        if (own.catalog() != 0) {
            return own.catalog();
        }
        return others.stream()
                .map(VoterReport::catalog)
                .filter(catalog -> catalog != 0)
                .max(Comparator.comparingLong((Long catalog) -> others.stream()
                                .filter(report -> report.catalog() == catalog
                                        && report.standing().looksWhole())
                                .count())
                        .thenComparing(Comparator.naturalOrder()))
                .orElse(0L);
    }

    public List<Integer> ofOtherCatalogs() {
        return others.keySet().stream()
                .filter(node -> VoterReport.areOthers(others.get(node).catalog(), catalog()))
                .sorted()
                .toList();
    }

    /** During a change of voters, each of the two groups must give evidence. */
    public Evidence evidence() {
        Evidence weakest = freshest().groups().stream()
                .map(group -> evidence(group.keySet()))
                .min(Comparator.naturalOrder())
                .orElseThrow();
        return weakest == Evidence.EVERY_VOTER && (logsAreOutOfDate() || logsMayBeOutOfDate())
                ? Evidence.TOO_LITTLE
                : weakest;
    }

    private Evidence evidence(Set<Integer> group) {
        List<Standing> heard = standings(group);
        // A single process has nobody to ask, so a disk that looks whole is all the evidence there can be.
        int majority = group.size() == 1 ? 1 : MAJORITY;
        if (heard.stream().filter(Standing.CURRENT::equals).count() >= majority) {
            return Evidence.THREE_CURRENT;
        }
        boolean enoughWhole = heard.stream().filter(Standing::looksWhole).count() >= majority;
        return heard.size() == group.size() && (enoughWhole || showNoCluster())
                ? Evidence.EVERY_VOTER
                : Evidence.TOO_LITTLE;
    }

    public Floor floor() {
        return new Floor(
                all().mapToLong(VoterReport::term).max().orElseThrow(),
                freshest().last());
    }

    /**
     * For an override: a term beyond any that an absent voter of this history knows, so that its log cannot pass for the new one.
     *
     * @param drawn the era of this voter's last such floor, or 0. It keeps to that while nobody has been elected in it.
     */
    public Floor floorInNextEra(long drawn) {
        long known = Math.max(freshest().last().era(), committed().position().era());
        long era = drawn > known ? drawn : Ancestry.drawAfter(Math.max(known, floor().era()));
        return new Floor(Math.max(floor().term(), Position.firstTermOf(era)), latestLogOfAVoter());
    }

    /** The nodes whose later logs an override gives up. They were only being filled for a seat, so no election can choose them. */
    public List<Integer> aheadWithoutASeat() {
        Position kept = latestLogOfAVoter();
        return reporters(report -> !kept.reaches(report.last()));
    }

    /** Those with the latest log, if there is one and no voter has any. No election could choose them. */
    public List<Integer> aloneWithALog() {
        Position latest = freshest().last();
        return logsAreEmpty() || !latestLogOfAVoter().equals(Position.EMPTY)
                ? List.of()
                : reporters(report -> report.last().equals(latest));
    }

    private Position latestLogOfAVoter() {
        return Stream.concat(Stream.of(Map.entry(self, own)), others.entrySet().stream())
                .filter(node -> node.getValue().groups().stream().anyMatch(group -> group.containsKey(node.getKey())))
                .map(node -> node.getValue().last())
                .max(Comparator.naturalOrder())
                .orElse(Position.EMPTY);
    }

    /** Whether three voters serve in a history that never saw this one's override. An override stops them all, so theirs came last. */
    public boolean anotherOverrideIsServing() {
        return areServingWithout(others.values(), own);
    }

    /** That of the freshest log. */
    public Ancestry ancestry() {
        return freshest().ancestry();
    }

    private static boolean areServingWithout(Collection<VoterReport> reports, VoterReport stranger) {
        return reports.stream()
                        .filter(report -> report.standing() == Standing.CURRENT && stranger.isForeignTo(report))
                        .count()
                >= MAJORITY;
    }

    /** The voters whose override the freshest log never saw. An election would give up what they have saved since. */
    public List<Integer> rivals() {
        VoterReport freshest = freshest();
        return reporters(report -> report.isRivalOf(freshest));
    }

    /** The voters that would win that election. */
    public List<Integer> inLatestEra() {
        long era = freshest().last().era();
        return reporters(report -> report.last().era() == era);
    }

    /**
     * Whether there are rivals, and nothing shows which override came last. Three voters that are serving show it. But a
     * rival itself yields only to three of its own group: one of those held its commits, so that disk has been replaced since.
     */
    public boolean needAChoice() {
        List<Integer> rivals = rivals();
        boolean ownGroupServes =
                own.groups().stream().allMatch(group -> evidence(group.keySet()) == Evidence.THREE_CURRENT);
        return !rivals.isEmpty() && (evidence() != Evidence.THREE_CURRENT || rivals.contains(self) && !ownGroupServes);
    }

    /** Whether no log has more in it than the entries with which leaders begin. */
    public boolean logsAreEmpty() {
        return all().noneMatch(VoterReport::holdsCommands);
    }

    /** Whether all these disks are as on a cluster's first day, or as when none of them is mounted. */
    public boolean showNoCluster() {
        return all().noneMatch(VoterReport::showsACluster);
    }

    /** Whether someone knows of a commit that none of these logs holds. */
    public boolean logsAreOutOfDate() {
        return !freshest().last().reaches(committed().position());
    }

    /**
     * Whether one of these voters may have been replaced, with no bookmark to say so. That happens at the first start after
     * an upgrade from a build that kept none.
     */
    public boolean logsMayBeOutOfDate() {
        return !logsAreEmpty()
                && committed().position().equals(Position.EMPTY)
                && standings(voters().keySet()).contains(Standing.SERVED_WITHOUT_LOG);
    }

    /** Whether this node is known to have been replaced as a voter, later than any of these logs can tell. */
    public boolean selfWasReplaced() {
        return logsAreOutOfDate() && !committed().voters().containsKey(self);
    }

    /** Whether two voters' disks are known to be bad, so that the evidence would not survive one old disk more. */
    public boolean hasNoDiskToSpare() {
        return !showNoCluster()
                && freshest().groups().stream()
                        .anyMatch(group -> standings(group.keySet()).stream()
                                        .filter(Standing::looksWhole)
                                        .count()
                                <= MAJORITY);
    }

    /** Whether every reporter here also gave one of some earlier reports, and has not started again since. */
    public boolean confirm(Reports earlier) {
        return voters().keySet().stream()
                .filter(others::containsKey)
                .allMatch(node -> earlier.others.get(node) instanceof VoterReport before
                        && before.start() == others.get(node).start());
    }

    /** The voters according to the freshest log and, if that is out of date, those that are known to have come later. */
    public SortedMap<Integer, Address> voters() {
        SortedMap<Integer, Address> voters = new TreeMap<>();
        freshest().groups().forEach(voters::putAll);
        if (logsAreOutOfDate()) {
            voters.putAll(committed().voters());
        }
        return voters;
    }

    public SortedMap<Integer, Address> silentVoters() {
        SortedMap<Integer, Address> silent = voters();
        silent.keySet().removeIf(node -> node == self || others.containsKey(node));
        return silent;
    }

    /** Its groups are the ones to ask: had they been replaced, three of their members would have known. */
    private VoterReport freshest() {
        return all().max(Comparator.comparing(VoterReport::last)).orElseThrow();
    }

    private Committed committed() {
        return all().map(VoterReport::committed).reduce(Committed::orLater).orElseThrow();
    }

    /** Empty disks may have elected a leader, under an init that stopped short. They vouch for no catalog that exists. */
    private List<Standing> standings(Set<Integer> group) {
        boolean founded = catalog() != 0;
        return group.stream()
                .filter(node -> node == self || others.containsKey(node))
                .map(node -> node == self ? own : others.get(node))
                .map(report ->
                        founded && !report.holdsCommands() && report.standing().looksWhole()
                                ? Standing.NEW
                                : report.standing())
                .toList();
    }

    private List<Integer> reporters(Predicate<VoterReport> wanted) {
        return Stream.concat(Stream.of(self), others.keySet().stream())
                .filter(node -> wanted.test(node == self ? own : others.get(node)))
                .sorted()
                .toList();
    }

    private Stream<VoterReport> all() {
        return Stream.concat(Stream.of(own), others.values().stream());
    }
}
