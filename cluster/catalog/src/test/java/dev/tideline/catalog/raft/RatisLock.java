package dev.tideline.catalog.raft;

import java.lang.reflect.Field;

/** Reaches into a running catalog for the monitor that Ratis holds while it changes role. */
public final class RatisLock {
    private RatisLock() {}

    public static Object of(Object catalog) throws ReflectiveOperationException {
        return runOf(catalog).division();
    }

    static RaftRun runOf(Object catalog) throws ReflectiveOperationException {
        Field voter = catalog.getClass().getDeclaredField("voter");
        voter.setAccessible(true);
        return ((Voter) voter.get(catalog)).run();
    }
}
