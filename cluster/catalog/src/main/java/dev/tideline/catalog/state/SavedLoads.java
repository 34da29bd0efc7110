package dev.tideline.catalog.state;

import dev.tideline.columns.table.RowChecksum;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The load ids that tables keep, each with a checksum of its rows. Every node holds a week's worth, which is millions at
 * a few writes a second, so all but the newest are packed into sorted arrays. Immutable.
 */
record SavedLoads(List<Pack> packs, Recent<Key, Item> newest) {
    static final SavedLoads EMPTY = new SavedLoads(List.of(), Recent.empty());
    static final int ITEMS_PER_PACK = 4096;

    /** An id in a table. The first word depends on the id alone, so one search finds the packs that have it at all. */
    record Key(long ofId, long ofIdAndTable) implements Comparable<Key> {
        static Key of(long[] idDigest, long table) {
            return new Key(idDigest[0], idDigest[1] + table);
        }

        @Override
        public int compareTo(Key other) {
            return ofId != other.ofId ? Long.compare(ofId, other.ofId) : Long.compare(ofIdAndTable, other.ofIdAndTable);
        }
    }

    /** What is kept of a checksum. */
    record Sums(long first, long second) {
        static Sums of(RowChecksum rows) {
            return new Sums(rows.first(), rows.second());
        }
    }

    record Item(Key key, Sums sums, long user, long clockMillis) {}

    /** Four words for each item, in the order of their keys. It is forgotten whole, when its last is old enough. */
    @SuppressWarnings("ArrayRecordComponent") // Objects would take four times the memory.
    record Pack(long[] words, Map<Long, Integer> countsByUser, long lastMillis) {
        private static final int WORDS = 4;

        static Pack of(Collection<Item> sorted, long lastMillis) {
            Map<Long, Integer> counts = new TreeMap<>();
            LongStream.Builder words = LongStream.builder();
            for (Item item : sorted) {
                counts.merge(item.user(), 1, Integer::sum);
                words.add(item.key().ofId()).add(item.key().ofIdAndTable());
                words.add(item.sums().first()).add(item.sums().second());
            }
            return new Pack(words.build().toArray(), counts, lastMillis);
        }

        boolean hasId(long ofId) {
            int at = firstNotBelow(ofId, Long.MIN_VALUE);
            return at < words.length && words[at] == ofId;
        }

        Optional<Sums> find(Key key) {
            int at = firstNotBelow(key.ofId(), key.ofIdAndTable());
            return at < words.length && key.equals(new Key(words[at], words[at + 1]))
                    ? Optional.of(new Sums(words[at + 2], words[at + 3]))
                    : Optional.empty();
        }

        private int firstNotBelow(long... key) {
            int low = 0;
            int high = words.length / WORDS;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (Arrays.compare(words, WORDS * middle, WORDS * middle + 2, key, 0, 2) < 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return WORDS * low;
        }
    }

    /** As plain records, for a snapshot. */
    record Stored(List<Pack> packs, List<Item> oldestFirst) {
        SavedLoads restore() {
            Recent<Key, Item> recent = Recent.empty();
            for (Item item : oldestFirst) {
                recent = recent.plus(item.key(), item, item.clockMillis());
            }
            return new SavedLoads(packs, recent);
        }
    }

    /** What is saved under one id. */
    interface Lookup {
        Optional<Sums> inTable(long table);
    }

    Lookup lookUp(String id) {
        long[] digest = LoadIds.sha256(id);
        List<Pack> having = packs.stream().filter(pack -> pack.hasId(digest[0])).toList();
        return table -> {
            Key key = Key.of(digest, table);
            return Optional.ofNullable(newest.get(key))
                    .map(Item::sums)
                    .or(() -> having.stream()
                            .flatMap(pack -> pack.find(key).stream())
                            .findAny());
        };
    }

    /** The table must not have the id yet, and the clock must not fall. */
    SavedLoads plus(String id, long table, RowChecksum rows, long user, long clockMillis) {
        Key key = Key.of(LoadIds.sha256(id), table);
        Recent<Key, Item> grown = newest.plus(key, new Item(key, Sums.of(rows), user, clockMillis), clockMillis);
        if (grown.values().size() < ITEMS_PER_PACK) {
            return new SavedLoads(packs, grown);
        }
        Pack full = Pack.of(grown.values().values(), clockMillis);
        return new SavedLoads(Stream.concat(packs.stream(), Stream.of(full)).toList(), Recent.empty());
    }

    SavedLoads forgetBefore(long clockMillis) {
        boolean anyExpired = !packs.isEmpty() && packs.getFirst().lastMillis() < clockMillis;
        List<Pack> kept = anyExpired
                ? packs.stream()
                        .filter(pack -> pack.lastMillis() >= clockMillis)
                        .toList()
                : packs;
        return new SavedLoads(kept, newest.forgetBefore(clockMillis));
    }

    long packedItems() {
        return (long) ITEMS_PER_PACK * packs.size();
    }

    long packedItemsOf(long user) {
        return packs.stream()
                .mapToLong(pack -> pack.countsByUser().getOrDefault(user, 0))
                .sum();
    }

    Stored stored() {
        return new Stored(
                packs,
                newest.oldestFirst().stream()
                        .map(each -> newest.get(each.key()))
                        .toList());
    }
}
