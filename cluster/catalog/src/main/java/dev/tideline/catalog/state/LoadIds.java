package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The load ids that earlier releases saved, with no checksum of their rows. Replaying their logs needs them, and so does
 * refusing them until they expire. All but the newest are packed into sorted 128-bit digests. Immutable.
 *
 * @param firstNames of the tables that have been renamed since, by their ids, because a digest covers its table's name
 */
record LoadIds(List<Pack> packs, Recent<String, Boolean> newest, Map<Long, String> firstNames) {
    static final LoadIds EMPTY = new LoadIds(List.of(), Recent.empty(), Map.of());
    static final int IDS_PER_PACK = 4096;

    private static final Pattern KEY = Pattern.compile("\0\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** Those of a key's first word that stand for its user. */
    private static final long USER_BITS = -1L << 40;

    /** The first word of the key whose second is the version after which no id was saved bare. */
    private static final long END_OF_BARE_IDS = 0x6261_7265_2069_6473L;

    /** Two words for each id. It is forgotten whole, when its last id is old enough. */
    record Pack(long[] digests, long lastMillis) {
        boolean contains(long[] digest) {
            int at = 2 * countBelow(digest);
            return at < digests.length && Arrays.equals(digests, at, at + 2, digest, 0, 2);
        }

        /** How many have a first word in this range, with both its ends. */
        int count(long first, long last) {
            return (last == Long.MAX_VALUE ? digests.length / 2 : countBelow(last + 1, Long.MIN_VALUE))
                    - countBelow(first, Long.MIN_VALUE);
        }

        private int countBelow(long... digest) {
            int low = 0;
            for (int high = digests.length / 2; low < high; ) {
                int middle = (low + high) >>> 1;
                if (Arrays.compare(digests, 2 * middle, 2 * middle + 2, digest, 0, 2) < 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }

    /** As plain records, for a snapshot. */
    record Saved(
            List<Pack> packs, List<Loose> newest, @Since(8) Map<Long, String> firstNames) {
        LoadIds restore() {
            Recent<String, Boolean> recent = Recent.empty();
            for (Loose loose : newest) {
                recent = recent.plus(loose.id(), true, loose.clockMillis());
            }
            return new LoadIds(packs, recent, firstNames);
        }
    }

    record Loose(String id, long clockMillis) {}

    boolean contains(String id) {
        long[] digest = digest(id);
        return newest.get(id) != null || packs.stream().anyMatch(pack -> pack.contains(digest));
    }

    boolean isEmpty() {
        return packs.isEmpty() && newest.values().isEmpty();
    }

    static String endOfBareIds(long version) {
        return "\0" + new UUID(END_OF_BARE_IDS, version);
    }

    /** Nodes that start together may each note one, and each is true. */
    OptionalLong endOfBareIds() {
        LongStream packed = packs.stream()
                .filter(pack -> pack.count(END_OF_BARE_IDS, END_OF_BARE_IDS) > 0)
                .mapToLong(pack -> pack.digests()[2 * pack.countBelow(END_OF_BARE_IDS, Long.MIN_VALUE) + 1]);
        LongStream loose = Stream.ofNullable(newest.values().ceilingKey(endOfBareIds(0)))
                .map(LoadIds::digest)
                .filter(digest -> digest[0] == END_OF_BARE_IDS)
                .mapToLong(digest -> digest[1]);
        return LongStream.concat(packed, loose).min();
    }

    /** The id must be new, and the clock must not fall. */
    LoadIds plus(String id, long clockMillis) {
        Recent<String, Boolean> grown = newest.plus(id, true, clockMillis);
        if (grown.values().size() < IDS_PER_PACK) {
            return new LoadIds(packs, grown, firstNames);
        }
        long[] digests = grown.values().keySet().stream()
                .map(LoadIds::digest)
                .sorted(Arrays::compare)
                .flatMapToLong(Arrays::stream)
                .toArray();
        return new LoadIds(
                Stream.concat(packs.stream(), Stream.of(new Pack(digests, clockMillis)))
                        .toList(),
                Recent.empty(),
                firstNames);
    }

    /** Notes the first name of each table that has another after a change. */
    LoadIds following(Tables before, Tables after) {
        if (isEmpty() || before.ids() == after.ids()) {
            return this;
        }
        Map<Long, String> noted = new TreeMap<>(firstNames);
        before.ids().forEach((name, table) -> {
            if (!table.equals(after.ids().get(name))) {
                noted.putIfAbsent(table, name);
            }
        });
        noted.keySet().retainAll(after.byId().keySet());
        return new LoadIds(packs, newest, noted);
    }

    LoadIds forgetBefore(long clockMillis) {
        boolean packExpired = !packs.isEmpty() && packs.getFirst().lastMillis() < clockMillis;
        return new LoadIds(
                packExpired
                        ? packs.stream()
                                .filter(pack -> pack.lastMillis() >= clockMillis)
                                .toList()
                        : packs,
                newest.forgetBefore(clockMillis),
                isEmpty() ? Map.of() : firstNames);
    }

    Saved saved() {
        return new Saved(
                packs,
                newest.oldestFirst().stream()
                        .map(id -> new Loose(id.key(), id.stamp()))
                        .toList(),
                firstNames);
    }

    /**
     * Stands for one thing that a user wrote under an id. It spells out its own digest, which begins with the user and
     * goes on with the id, so that the keys of either lie side by side in a pack.
     */
    static String key(long user, String id, String thing) {
        return "\0" + new UUID(firstWord(user, id), sha256(user + "\0" + id + "\0" + thing)[1]);
    }

    /** The same as far as this user's keys for this id go, without the packs that hold none of them. */
    LoadIds under(long user, String id) {
        long word = firstWord(user, id);
        return new LoadIds(
                packs.stream().filter(pack -> pack.count(word, word) > 0).toList(), newest, firstNames);
    }

    /** How all of a user's keys start. */
    static long prefixOf(long user) {
        return sha256(Long.toString(user))[0] & USER_BITS;
    }

    /** Those of all keys, some more than once. */
    LongStream prefixes() {
        LongStream packed = packs.stream()
                .flatMapToLong(pack -> IntStream.iterate(
                                0,
                                at -> at < pack.digests().length,
                                at -> 2 * pack.count(Long.MIN_VALUE, pack.digests()[at] | ~USER_BITS))
                        .mapToLong(at -> pack.digests()[at] & USER_BITS));
        LongStream loose = newest.values().keySet().stream()
                .filter(key -> key.startsWith("\0"))
                .mapToLong(key -> (HexFormat.fromHexDigitsToLong(key, 1, 9) << Integer.SIZE) & USER_BITS);
        return LongStream.concat(packed, loose).filter(prefix -> prefix != (END_OF_BARE_IDS & USER_BITS));
    }

    long packedKeysOf(long user) {
        long first = prefixOf(user);
        return packs.stream()
                .mapToLong(pack -> pack.count(first, first | ~USER_BITS))
                .sum();
    }

    private static long firstWord(long user, String id) {
        return prefixOf(user) | sha256(user + "\0" + id)[0] & ~USER_BITS;
    }

    private static long[] digest(String id) {
        if (!KEY.matcher(id).matches()) {
            return sha256(id);
        }
        UUID key = UUID.fromString(id.substring(1));
        return new long[] {key.getMostSignificantBits(), key.getLeastSignificantBits()};
    }

    static long[] sha256(String id) {
        try {
            var bytes =
                    ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(id.getBytes(StandardCharsets.UTF_8)));
            return new long[] {bytes.getLong(), bytes.getLong()};
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
