package dev.tideline.catalog.state;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The load ids that have committed. Every node keeps a week's worth, which is millions at a few writes a second, so
 * all but the newest are packed into sorted 128-bit digests. Immutable.
 */
record LoadIds(List<Pack> packs, Recent<String, Boolean> newest) {
    static final LoadIds EMPTY = new LoadIds(List.of(), Recent.empty());
    static final int IDS_PER_PACK = 4096;

    /** Two words for each id. It is forgotten whole, when its last id is old enough. */
    record Pack(long[] digests, long lastMillis) {
        boolean contains(long[] digest) {
            int low = 0;
            for (int high = digests.length / 2; low < high; ) {
                int middle = (low + high) >>> 1;
                int order = Arrays.compare(digests, 2 * middle, 2 * middle + 2, digest, 0, 2);
                if (order == 0) {
                    return true;
                }
                low = order < 0 ? middle + 1 : low;
                high = order < 0 ? high : middle;
            }
            return false;
        }
    }

    /** As plain records, for a snapshot. */
    record Saved(List<Pack> packs, List<Loose> newest) {
        LoadIds restore() {
            Recent<String, Boolean> recent = Recent.empty();
            for (Loose loose : newest) {
                recent = recent.plus(loose.id(), true, loose.clockMillis());
            }
            return new LoadIds(packs, recent);
        }
    }

    record Loose(String id, long clockMillis) {}

    boolean contains(String id) {
        long[] digest = digest(id);
        return newest.get(id) != null || packs.stream().anyMatch(pack -> pack.contains(digest));
    }

    /** The id must be new, and the clock must not fall. */
    LoadIds plus(String id, long clockMillis) {
        Recent<String, Boolean> grown = newest.plus(id, true, clockMillis);
        if (grown.values().size() < IDS_PER_PACK) {
            return new LoadIds(packs, grown);
        }
        long[] digests = grown.values().keySet().stream()
                .map(LoadIds::digest)
                .sorted(Arrays::compare)
                .flatMapToLong(Arrays::stream)
                .toArray();
        return new LoadIds(
                Stream.concat(packs.stream(), Stream.of(new Pack(digests, clockMillis)))
                        .toList(),
                Recent.empty());
    }

    LoadIds forgetBefore(long clockMillis) {
        boolean packExpired = !packs.isEmpty() && packs.getFirst().lastMillis() < clockMillis;
        return new LoadIds(
                packExpired
                        ? packs.stream()
                                .filter(pack -> pack.lastMillis() >= clockMillis)
                                .toList()
                        : packs,
                newest.forgetBefore(clockMillis));
    }

    Saved saved() {
        return new Saved(
                packs,
                newest.oldestFirst().stream()
                        .map(id -> new Loose(id.key(), id.stamp()))
                        .toList());
    }

    /** Stands for an id of any length. */
    static String shortened(String id) {
        long[] digest = digest(id);
        return new UUID(digest[0], digest[1]).toString();
    }

    private static long[] digest(String id) {
        try {
            var bytes =
                    ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(id.getBytes(StandardCharsets.UTF_8)));
            return new long[] {bytes.getLong(), bytes.getLong()};
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
