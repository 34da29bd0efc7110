package dev.tideline.storage.trail;

import java.util.List;

/**
 * The uploads that can commit after a version of the catalog, and so made every segment that has been listed since.
 *
 * @param open those that had begun by then. The others have higher ids than the version.
 */
public record LaterUploads(long version, List<Long> open) {
    boolean anyIn(long lowest, long highest) {
        return highest > version || open.stream().anyMatch(upload -> lowest <= upload && upload <= highest);
    }
}
