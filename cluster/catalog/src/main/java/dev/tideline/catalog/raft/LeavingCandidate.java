package dev.tideline.catalog.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.List;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ServerImplUtils;
import org.jspecify.annotations.Nullable;

/**
 * Lets a voter stand while it is being replaced, as Raft allows and Ratis does not. Its log may be the only one that can win.
 *
 * <p>Ratis is shown the old group as the new one just while the election begins. It needs a majority of both either way.
 * The winner must finish the change and never undo it, so the groups are put back before any vote is asked for. Ratis then
 * stops that leader, and the others elect one of their own. RestartTest shows that this still works. Thread-safe.
 */
final class LeavingCandidate {
    private record Exchange(RaftConfiguration real, RaftConfiguration shown) {}

    private @Nullable Exchange exchange;

    synchronized void exchangeGroups(RaftServer.Division division) throws IOException {
        RaftConfiguration real = division.getRaftConf();
        RaftConfiguration shown = ServerImplUtils.newRaftConfiguration(
                List.copyOf(real.getPreviousPeers()),
                List.of(),
                real.getLogEntryIndex(),
                List.copyOf(real.getCurrentPeers()),
                List.of());
        exchange = new Exchange(real, shown);
        replace(division, real, shown);
    }

    /** It does nothing unless they are exchanged. */
    synchronized void restoreGroups(RaftServer.Division division) throws IOException {
        if (exchange instanceof Exchange(RaftConfiguration real, RaftConfiguration shown)) {
            replace(division, shown, real);
            exchange = null;
        }
    }

    /** A leader's entry may have brought other groups meanwhile, and those stay. */
    private static void replace(RaftServer.Division division, RaftConfiguration expected, RaftConfiguration next)
            throws IOException {
        try {
            Object state = field(division, "state").get(division);
            Object manager = field(state, "configurationManager").get(state);
            Field current = field(manager, "currentConf");
            synchronized (manager) {
                if (expected.equals(current.get(manager))) {
                    current.set(manager, next);
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new IOException(e);
        }
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
