package dev.tideline.server.access;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.User;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.net.InetAddress;
import java.util.Optional;

/** Who must prove what, on the SQL port and the HTTP port alike. */
public final class Logins {
    /** Whoever satisfies the verifier is that account. Nobody satisfies a decoy, which has none. */
    public record Challenge(Verifier verifier, Account account) {}

    private final Protection.Keys keys;
    private volatile Catalog catalog;

    public Logins(Protection.Keys keys) {
        this.keys = keys;
    }

    /** Until this, only the built-in user is known. */
    public void findUsersIn(Catalog catalog) {
        this.catalog = catalog;
    }

    /** A secured node takes nobody's word, even on loopback: a proxy there could be speaking for anyone. */
    public boolean needsNoPassword(String name, InetAddress from) {
        return name.equals(Account.BUILT_IN.name())
                && keys.credentials().isEmpty()
                && (from.isLoopbackAddress() || keys.password().isEmpty());
    }

    /** From the latest catalog, so a password stops working on all nodes at once. */
    public Challenge challenge(String name) {
        Optional<Challenge> real = name.equals(Account.BUILT_IN.name())
                ? keys.password().map(verifier -> new Challenge(verifier, Account.BUILT_IN))
                : stored(name);
        return real.orElseGet(() -> new Challenge(Verifier.decoy(name), null));
    }

    private Optional<Challenge> stored(String name) {
        if (catalog == null) {
            throw new SqlException(SqlState.STARTING_UP, "This node is starting, or catching up with its cluster.");
        }
        Optional<User> found = catalog.read().users().find(name);
        return found.flatMap(user ->
                user.verifier().map(text -> new Challenge(Verifier.of(text), new Account(name, user.id(), catalog))));
    }
}
