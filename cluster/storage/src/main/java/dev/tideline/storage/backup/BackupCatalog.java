package dev.tideline.storage.backup;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.PortableCatalog;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.ObjectUpload;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A backup's catalog, and where its segments' files are. Stored, it is a count of parts, each part of the image after its
 * length, and then each segment's origin, in the order of {@link #segments}.
 *
 * @param origins by segment, the number of the backup that copied its file
 */
record BackupCatalog(CatalogState state, Map<Long, Integer> origins) {
    static Stream<Segment> segments(CatalogState state) {
        return PortableCatalog.tables(state).stream()
                .flatMap(TableSnapshot::pages)
                .flatMap(page -> page.segments().stream());
    }

    int originOf(Segment segment) {
        return Objects.requireNonNull(origins.get(segment.id()));
    }

    String keyOf(Segment segment) {
        return BackupShelf.keyOf(originOf(segment), segment);
    }

    /** Returns its digest. */
    String write(ObjectStore store, String key) throws IOException {
        MessageDigest digest = sha256();
        try (ObjectUpload upload = store.upload(key)) {
            var out = new DataOutputStream(new DigestOutputStream(upload, digest));
            List<byte[]> image = PortableCatalog.encode(state, UnaryOperator.identity());
            out.writeInt(image.size());
            for (byte[] part : image) {
                out.writeInt(part.length);
                out.write(part);
            }
            for (long segment : segments(state).mapToLong(Segment::id).toArray()) {
                out.writeInt(Objects.requireNonNull(origins.get(segment)));
            }
            upload.finish();
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Empty if it is missing or damaged. */
    static Optional<BackupCatalog> read(ObjectStore store, String key, String digest) throws IOException {
        return store.get(key)
                .filter(bytes ->
                        HexFormat.of().formatHex(sha256().digest(bytes)).equals(digest))
                .map(ByteBuffer::wrap)
                .map(in -> {
                    List<byte[]> image = new ArrayList<>();
                    for (int parts = in.getInt(); parts > 0; parts--) {
                        image.add(new byte[in.getInt()]);
                        in.get(image.getLast());
                    }
                    CatalogState state = PortableCatalog.decode(image);
                    Map<Long, Integer> origins = new HashMap<>();
                    segments(state).forEachOrdered(segment -> origins.put(segment.id(), in.getInt()));
                    return new BackupCatalog(state, origins);
                });
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
