package dev.tideline.drill.check;

import dev.tideline.drill.history.ClientHistory;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.model.Load;
import dev.tideline.drill.model.ModelQuery;
import dev.tideline.drill.model.Shape;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks the reads that spell out their snapshots, and learns from them when each write was committed. */
final class Censuses {
    private final Map<Integer, Fate> fates = new TreeMap<>();
    private final List<Violation> violations = new ArrayList<>();
    private final long auditStart;

    /** The writes that a final census held, and those that it would have held had they been committed. */
    private record Snapshot(Event.Read read, BitSet present, BitSet absent) {}

    Censuses(ClientHistory history) {
        auditStart = history.all(Event.Audit.class).stream()
                .mapToLong(Event.Audit::start)
                .min()
                .orElse(Fate.NEVER);
        for (Event.Write write : history.all(Event.Write.class)) {
            fates.computeIfAbsent(write.load().id(), _ -> new Fate(write.load()))
                    .attempted(write);
        }
        List<Event.Block> blocks = history.all(Event.Block.class);
        for (Event.Block block : blocks) {
            block.script()
                    .loads()
                    .forEach(load -> fates.computeIfAbsent(load.id(), _ -> new Fate(load))
                            .attempted(block));
        }
        List<Snapshot> snapshots = new ArrayList<>();
        for (Event.Read read : history.all(Event.Read.class)) {
            if (read.query().shape() == Shape.CENSUS) {
                BitSet present = writesSeen(read);
                if (read.call().succeeded()) {
                    snapshots.add(new Snapshot(read, present, writesMissed(read, present)));
                }
            }
        }
        snapshots.forEach(this::checkNothingIsMissing);
        checkOneOrder(snapshots);
        blocks.stream()
                .map(block -> block.script().kept())
                .distinct()
                .forEach(together -> snapshots.forEach(snapshot -> checkAllOrNone(together, snapshot)));
    }

    List<Violation> violations() {
        return violations;
    }

    Stream<Fate> coveredBy(ModelQuery query) {
        return fates.values().stream().filter(fate -> query.covers(fate.load));
    }

    private BitSet writesSeen(Event.Read read) {
        Promise untrue = read.call().succeeded() ? Promise.EXACT : Promise.EARLY_ROWS;
        BitSet present = new BitSet();
        for (String line : read.answer().rows()) {
            String id = line.substring(0, line.indexOf('|'));
            Fate fate = id.matches("\\d{1,9}") ? fates.get(Integer.valueOf(id)) : null;
            if (fate == null || !read.query().covers(fate.load) || present.get(fate.load.id())) {
                violations.add(Violation.of(untrue, read, "row " + line + " is invented or repeated"));
                continue;
            }
            if (fate.sentAt > read.call().end()) {
                violations.add(
                        fate.inBlock
                                ? Violation.of(
                                        Promise.BLOCK_UNSEEN,
                                        read,
                                        "write " + id + " was rolled back or not yet committed")
                                : Violation.of(Promise.REFUSED, read, "write " + id + " was refused or not yet sent"));
            }
            if (!line.equals(fate.censusLine)) {
                violations.add(Violation.of(Promise.ATOMIC, read, "got " + line + " for " + fate.censusLine));
            }
            present.set(fate.load.id());
            fate.seenBy(read.call());
        }
        return present;
    }

    private BitSet writesMissed(Event.Read read, BitSet present) {
        BitSet absent = new BitSet();
        coveredBy(read.query()).filter(fate -> !present.get(fate.load.id())).forEach(fate -> {
            absent.set(fate.load.id());
            fate.missedBy(read.call());
        });
        return absent;
    }

    private void checkNothingIsMissing(Snapshot snapshot) {
        long start = snapshot.read().call().start();
        // The snapshot was taken after each write in it had been sent.
        long takenAfter = snapshot.present().stream()
                .mapToLong(id -> fates.get(id).sentAt)
                .filter(sentAt -> sentAt != Fate.NEVER)
                .reduce(start, Math::max);
        snapshot.absent().stream()
                .mapToObj(fates::get)
                .filter(fate -> fate.knownAt < takenAfter)
                .min(Comparator.comparingLong(fate -> fate.knownAt))
                .ifPresent(fate -> violations.add(Violation.of(
                        fate.knownAt >= start
                                ? Promise.ONE_ORDER
                                : start >= auditStart ? Promise.DURABLE : Promise.FRESH,
                        snapshot.read(),
                        "write %d, saved by %s, is missing".formatted(fate.load.id(), Violation.time(fate.knownAt)))));
    }

    private void checkAllOrNone(List<Load> together, Snapshot snapshot) {
        if (together.stream().anyMatch(load -> snapshot.present().get(load.id()))
                && together.stream().anyMatch(load -> snapshot.absent().get(load.id()))) {
            violations.add(Violation.of(Promise.BLOCK_ATOMIC, snapshot.read(), "it holds only one of " + together));
        }
    }

    /** Reads that do not overlap in time are already ordered by freshness. */
    private void checkOneOrder(List<Snapshot> snapshots) {
        snapshots.sort(
                Comparator.comparingLong(snapshot -> snapshot.read().call().start()));
        for (int i = 0; i < snapshots.size(); i++) {
            Snapshot first = snapshots.get(i);
            for (Snapshot second : snapshots.subList(i + 1, snapshots.size())) {
                if (second.read().call().start() > first.read().call().end()) {
                    break;
                }
                if (first.present().intersects(second.absent())
                        && second.present().intersects(first.absent())) {
                    violations.add(Violation.of(
                            Promise.ONE_ORDER,
                            first.read(),
                            "it and the read "
                                    + Violation.describe(second.read().call())
                                    + " each hold a write that the other lacks"));
                }
            }
        }
    }
}
