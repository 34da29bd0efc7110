package dev.tideline.server.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogLock;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.Account;
import dev.tideline.server.locks.NodeLocks;
import dev.tideline.server.locks.SessionLocks;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HangUpTest {
    @Test
    void aCommitAfterAWaitFindsAHangUpThatOneLookHasMissed() {
        AtomicInteger looks = new AtomicInteger();
        var client = (Client) Proxy.newProxyInstance(
                Client.class.getClassLoader(), new Class<?>[] {Client.class}, (_, _, _) -> looks.incrementAndGet() > 1);
        var catalog = (Catalog) Proxy.newProxyInstance(
                Catalog.class.getClassLoader(),
                new Class<?>[] {Catalog.class},
                (_, _, _) -> new Outcome.Refused(SqlState.LOCK_NOT_AVAILABLE, "another has it"));
        Database.Caller caller = new Database.Caller(Account.BUILT_IN, new Settings(Map.of()), client);
        SessionLocks locks = caller.settings().locks();
        locks.attach(new NodeLocks(catalog), 0);
        var _ = locks.take(new SessionLocks.Name(CatalogLock.Kind.ADVISORY, 1, CatalogLock.Mode.EXCLUSIVE), true, true);

        assertThatThrownBy(() -> caller.claimLocks(null)).hasMessageContaining("its client has gone");
    }
}
