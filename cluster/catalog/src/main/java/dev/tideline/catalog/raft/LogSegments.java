package dev.tideline.catalog.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AutoCloseableLock;

/**
 * Two steps that Ratis takes with its log's files, and offers to nobody else. It purges only closed files, and closes one only
 * when it is full or the term changes. {@code ErasureTest} fails if a later Ratis renames what this reaches for.
 */
final class LogSegments {
    private final SegmentedRaftLog log;

    LogSegments(RaftLog log) {
        this.log = (SegmentedRaftLog) log;
    }

    /** The next entry begins another file. Gives the last index that is now in a closed one. */
    long closeOpenFile() throws IOException {
        try (AutoCloseableLock _ = log.writeLock()) {
            Object cache = field(log, "cache");
            if (field(cache, "openSegment") instanceof LogSegment open
                    && (boolean) method(open, "hasEntries").invoke(open)) {
                Object writer = field(log, "fileLogWorker");
                method(writer, "closeLogSegment", LogSegment.class).invoke(writer, open);
                method(cache, "rollOpenSegment", boolean.class).invoke(cache, false);
            }
            return log.getNextIndex() - 1;
        } catch (ReflectiveOperationException e) {
            throw new IOException(e);
        }
    }

    /** Deletes the closed files that end by this index, which a snapshot must hold. Ratis's own purge would spare the latest. */
    void purgeThrough(long index) throws IOException {
        try {
            method(log, "purgeImpl", long.class).invoke(log, index);
        } catch (ReflectiveOperationException e) {
            throw new IOException(e);
        }
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    private static Method method(Object owner, String name, Class<?>... parameters) throws NoSuchMethodException {
        Method method = owner.getClass().getDeclaredMethod(name, parameters);
        method.setAccessible(true);
        return method;
    }
}
