package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.catalog.copy.LocalCatalog;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer.Division;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LateAppendTest {
    /** The checking thread is shown the old term until it turns to the log, as if it had stalled through an election there. */
    @Test
    void anAppendThatIsOvertakenByAnElectionIsNoFork(@TempDir Path folder) throws Exception {
        try (var cluster = new CatalogCluster(folder, 5).startAll()) {
            Object run = Internals.get(cluster.node(0), "voter", "run");
            var division = (Division) Internals.get(run, "division");
            CatalogCluster.await(() -> division.getRaftLog().getLastCommittedIndex() >= 0);
            TermIndex committed = division.getRaftLog().getTermIndex(0);
            long oldTerm = committed.getTerm() - 1;
            Thread checker = Thread.currentThread();
            var elected = new AtomicBoolean();
            DivisionInfo before = altered(
                    DivisionInfo.class,
                    division.getInfo(),
                    (name, real) -> name.equals("getCurrentTerm") ? oldTerm : real);
            Internals.set(run, "division", altered(Division.class, division, (name, real) -> {
                if (Thread.currentThread() != checker) {
                    return real;
                }
                elected.compareAndSet(false, name.equals("getRaftLog"));
                return name.equals("getInfo") && !elected.get() ? before : real;
            }));
            var late = AppendEntriesRequestProto.newBuilder()
                    .setLeaderTerm(oldTerm)
                    .addEntries(LogEntryProto.newBuilder().setTerm(oldTerm).setIndex(committed.getIndex()))
                    .build();
            Object inbox = Internals.get(run, "inbox");
            Method check = inbox.getClass().getDeclaredMethod("checkSameHistory", AppendEntriesRequestProto.class);
            check.setAccessible(true);

            assertThatCode(() -> check.invoke(inbox, late)).doesNotThrowAnyException();
            assertThat(((LocalCatalog) Internals.get(run, "copy")).fork()).isNull();
        }
    }

    /** @param answer is given a method's name and its real result */
    private static <T> T altered(Class<T> type, T real, BiFunction<String, Object, Object> answer) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> answer.apply(method.getName(), method.invoke(real, arguments))));
    }
}
