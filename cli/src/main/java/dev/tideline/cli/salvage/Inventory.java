package dev.tideline.cli.salvage;

import dev.tideline.columns.Batch;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.table.Table;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The files that may hold a table's rows, each once, and which of them only repeat another's. A file that was set aside names
 * neither its table nor the files that were merged into it, so this is evidence for an operator, and no proof.
 */
public final class Inventory {
    /** A file that the catalog lists for the table, or else one that was set aside and has columns that fit. */
    public record Item(SegmentFile file, boolean listed, int rows, long firstRowHash) {}

    private final List<Item> items = new ArrayList<>();
    private final List<Path> damaged = new ArrayList<>();
    private final Map<Item, Item> containers = new HashMap<>();

    /** @param paths files, or folders to search */
    public Inventory(List<Path> paths, Table table, Set<Long> listedIds) throws IOException {
        Set<Path> names = new HashSet<>();
        for (SegmentFile file : filesIn(paths, table)) {
            boolean listed = !file.isSetAside() && listedIds.contains(file.id());
            if (names.contains(file.path().getFileName()) || !(listed || file.isSetAside())) {
                continue;
            }
            if (SegmentReader.verify(file.path(), file.checksum())) {
                names.add(file.path().getFileName());
                addIfItFits(file, listed);
            } else {
                damaged.add(file.path());
            }
        }
        damaged.removeIf(path -> names.contains(path.getFileName()));
        items.sort(
                Comparator.comparingInt(Item::rows).thenComparing(Item::listed).reversed());
        findDealt();
        List<Item> undealt = distinct();
        for (int place = 0; place < undealt.size(); place++) {
            findParts(undealt.get(place), undealt.subList(place + 1, undealt.size()));
        }
    }

    /** The largest first. */
    public List<Item> items() {
        return List.copyOf(items);
    }

    /** Those whose rows are in no other. */
    public List<Item> distinct() {
        return items.stream().filter(item -> !containers.containsKey(item)).toList();
    }

    /** How many NULLs the distinct files have in each visible column. */
    public long[] nulls(int columns) {
        long[] nulls = new long[columns];
        distinct().stream().flatMap(item -> item.file().batches()).forEach(batch -> {
            for (int column = 0; column < columns; column++) {
                nulls[column] += IntStream.range(0, batch.size())
                        .filter(batch.column(column)::isNull)
                        .count();
            }
        });
        return nulls;
    }

    public Optional<Item> containerOf(Item item) {
        return Optional.ofNullable(containers.get(item));
    }

    /** Files of which no good copy was found. */
    public List<Path> damaged() {
        return List.copyOf(damaged);
    }

    private static List<SegmentFile> filesIn(List<Path> paths, Table table) throws IOException {
        List<SegmentFile> files = new ArrayList<>();
        for (Path path : paths) {
            try (Stream<Path> beneath = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
                beneath.sorted()
                        .flatMap(file -> SegmentFile.at(file, table).stream())
                        .forEach(files::add);
            }
        }
        files.sort(Comparator.comparing(SegmentFile::isSetAside));
        return files;
    }

    private void addIfItFits(SegmentFile file, boolean listed) {
        if (file.fits()) {
            Batch first = file.batches().findFirst().orElseThrow();
            items.add(new Item(file, listed, file.rows(), SegmentFile.rowHashes(first)[0]));
        }
    }

    /** A fresh segment's rows go on to many later files, so none of those has them all. The first that has any stands for the rest. */
    private void findDealt() {
        Map<Item, long[]> unfound = new LinkedHashMap<>();
        for (Item later : setAside()) {
            long[] rows = later.file().sortedRowHashes();
            for (Item item : items) {
                if (item.file().id() < later.file().id() && Arrays.binarySearch(rows, item.firstRowHash()) >= 0) {
                    long[] own = item.file().sortedRowHashes();
                    if (without(own, rows).length > 0 && unfound.putIfAbsent(item, own) == null) {
                        containers.put(item, later);
                    }
                }
            }
        }
        for (Item later : unfound.isEmpty() ? List.<Item>of() : setAside()) {
            long[] rows =
                    unfound.containsKey(later) ? new long[0] : later.file().sortedRowHashes();
            unfound.replaceAll((item, rest) -> item.file().id() < later.file().id() ? without(rest, rows) : rest);
        }
        unfound.forEach((item, rest) -> {
            if (rest.length > 0) {
                containers.remove(item);
            }
        });
    }

    private List<Item> setAside() {
        return items.stream().filter(item -> !item.listed()).toList();
    }

    /** A row of the whole stands for one row of one part, so equal loads are all kept. Two listed files share no rows. */
    private void findParts(Item whole, List<Item> smaller) {
        List<Item> candidates = smaller.stream()
                .filter(part -> !containers.containsKey(part) && !(whole.listed() && part.listed()))
                .toList();
        long[] unclaimed = candidates.isEmpty() ? new long[0] : whole.file().sortedRowHashes();
        for (Item part : candidates) {
            if (Arrays.binarySearch(unclaimed, part.firstRowHash()) >= 0) {
                long[] rest = without(unclaimed, part.file().sortedRowHashes());
                if (rest.length == unclaimed.length - part.rows()) {
                    containers.put(part, whole);
                    unclaimed = rest;
                }
            }
        }
    }

    /** The difference of two sorted bags. */
    private static long[] without(long[] all, long[] some) {
        long[] rest = new long[all.length];
        int size = 0;
        int next = 0;
        for (long hash : all) {
            while (next < some.length && some[next] < hash) {
                next++;
            }
            if (next < some.length && some[next] == hash) {
                next++;
            } else {
                rest[size++] = hash;
            }
        }
        return Arrays.copyOf(rest, size);
    }
}
