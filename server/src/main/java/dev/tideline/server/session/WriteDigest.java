package dev.tideline.server.session;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * A digest of the writes that a client has sent in one transaction, by which a repeat of them is known.
 *
 * @param first of the first statement alone
 * @param awaitsData the last is a COPY whose data has not ended, and so is not in the digest
 */
record WriteDigest(long first, long all, long statements, boolean awaitsData) {
    static final WriteDigest NONE = new WriteDigest(0, 0, 0, false);

    WriteDigest plus(Request request) {
        long next = hash(all + " " + request.parameters() + request.text());
        return new WriteDigest(statements == 0 ? next : first, next, statements + 1, request.copiesIn());
    }

    WriteDigest plusData(long checksum) {
        return new WriteDigest(first, hash(all + " " + checksum), statements, false);
    }

    private static long hash(String text) {
        UUID digest = UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
        return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    }
}
