package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Found rows that have yet to meet the edges. A site is one split's worth of the edges' table. */
sealed interface Waiting {

    /** A wave's splits, the site of each, and the rows that go to all of them. */
    record Load(int[] sites, List<Split> splits, Map<Integer, List<Batch>> broadcasts) {}

    void add(Batch rows);

    boolean isEmpty();

    void forEach(Consumer<Batch> rows);

    /** How many sites have rows waiting and are not busy. */
    int ready(BitSet busy);

    /** Takes a wave's rows, and charges them to its budget. Some site must be ready. */
    Load take(BitSet busy, MemoryBudget waveBudget);

    /** The table is partitioned by the join's key, so each row goes only to the sites of one partition. */
    final class ByPartition implements Waiting {
        private final List<Split> sites;
        private final List<Integer> key;
        private final int partitions;
        private final long mostBytes;
        private final Map<Integer, List<Integer>> sitesOfPartition = new HashMap<>();
        private final List<Line> lines = new ArrayList<>();
        private final BitSet wanted = new BitSet();
        private final Line unsorted;

        ByPartition(List<Split> sites, List<Integer> key, int partitions, long mostBytes, MemoryBudget budget) {
            this.sites = sites;
            this.key = key;
            this.partitions = partitions;
            this.mostBytes = mostBytes;
            this.unsorted = new Line(budget);
            for (Split site : sites) {
                sitesOfPartition
                        .computeIfAbsent(((SplitData.Scan) site.work()).partition(), _ -> new ArrayList<>())
                        .add(lines.size());
                lines.add(new Line(budget));
            }
        }

        @Override
        public void add(Batch rows) {
            unsorted.add(rows);
        }

        @Override
        public boolean isEmpty() {
            return unsorted.isEmpty() && wanted.isEmpty();
        }

        @Override
        public void forEach(Consumer<Batch> rows) {
            unsorted.batches.forEach(rows);
            wanted.stream().forEach(site -> lines.get(site).batches.forEach(rows));
        }

        @Override
        public int ready(BitSet busy) {
            while (!unsorted.isEmpty()) {
                sort(unsorted.take(mostBytes));
            }
            return idle(busy).cardinality();
        }

        @Override
        public Load take(BitSet busy, MemoryBudget waveBudget) {
            int[] chosen = idle(busy).stream().toArray();
            List<Split> splits = new ArrayList<>(chosen.length);
            for (int site : chosen) {
                Batch rows = lines.get(site).take(mostBytes);
                waveBudget.reserve(Batches.bytes(rows));
                wanted.set(site, !lines.get(site).isEmpty());
                SplitData.Scan scan = (SplitData.Scan) sites.get(site).work();
                splits.add(new Split(
                        new SplitData.Scan(scan.partition(), scan.morsels(), List.of(rows)),
                        sites.get(site).replicas()));
            }
            return new Load(chosen, splits, Map.of());
        }

        private BitSet idle(BitSet busy) {
            BitSet idle = (BitSet) wanted.clone();
            idle.andNot(busy);
            return idle;
        }

        /** Any row may have edges in a fresh segment. Otherwise, one whose partition has no site can match nothing. */
        private void sort(Batch rows) {
            give(rows, Segment.FRESH);
            long[] hashes = RowHash.of(rows.columns(key), rows.size());
            int[] partitionOfRow = new int[rows.size()];
            int[] counts = new int[partitions];
            for (int row = 0; row < rows.size(); row++) {
                partitionOfRow[row] = RowHash.partition(hashes[row], partitions);
                counts[partitionOfRow[row]]++;
            }
            int[][] members = new int[partitions][];
            for (int row = 0; row < rows.size(); row++) {
                int partition = partitionOfRow[row];
                if (members[partition] == null) {
                    members[partition] = new int[counts[partition]];
                }
                members[partition][members[partition].length - counts[partition]--] = row;
            }
            for (int partition = 0; partition < partitions; partition++) {
                if (members[partition] != null) {
                    give(rows.gather(members[partition], members[partition].length), partition);
                }
            }
        }

        private void give(Batch rows, int partition) {
            for (int site : sitesOfPartition.getOrDefault(partition, List.of())) {
                lines.get(site).add(rows);
                wanted.set(site);
            }
        }
    }

    /** Any site may hold a row's edges, so every wave goes to all of them. */
    final class Everywhere implements Waiting {
        private final List<Split> sites;
        private final long mostBytes;
        private final Line line;

        Everywhere(List<Split> sites, long mostBytes, MemoryBudget budget) {
            this.sites = sites;
            this.mostBytes = mostBytes;
            this.line = new Line(budget);
        }

        @Override
        public void add(Batch rows) {
            line.add(rows);
        }

        @Override
        public boolean isEmpty() {
            return line.isEmpty();
        }

        @Override
        public void forEach(Consumer<Batch> rows) {
            line.batches.forEach(rows);
        }

        @Override
        public int ready(BitSet busy) {
            return isEmpty() ? 0 : sites.size() - busy.cardinality();
        }

        @Override
        public Load take(BitSet busy, MemoryBudget waveBudget) {
            Batch rows = line.take(mostBytes);
            waveBudget.reserve(Batches.bytes(rows));
            return new Load(IntStream.range(0, sites.size()).toArray(), sites, Map.of(Job.UNPLANNED, List.of(rows)));
        }
    }

    /** Batches in order of arrival, charged to a budget while they wait. */
    final class Line {
        private final ArrayDeque<Batch> batches = new ArrayDeque<>();
        private final MemoryBudget budget;

        Line(MemoryBudget budget) {
            this.budget = budget;
        }

        void add(Batch rows) {
            budget.reserve(Batches.bytes(rows));
            batches.add(rows);
        }

        boolean isEmpty() {
            return batches.isEmpty();
        }

        /** The first batch, with as many more as fit. Joined, they lose their headers, so only their rows count. */
        Batch take(long mostBytes) {
            List<Batch> taken = new ArrayList<>();
            long bytes = 0;
            long rowBytes = 0;
            do {
                taken.add(batches.remove());
                bytes += Batches.bytes(taken.getLast());
                rowBytes += Batches.rowBytes(taken.getLast());
            } while (!batches.isEmpty() && rowBytes + Batches.rowBytes(batches.peek()) <= mostBytes);
            budget.reserve(-bytes);
            return Batches.concatenate(taken);
        }
    }
}
