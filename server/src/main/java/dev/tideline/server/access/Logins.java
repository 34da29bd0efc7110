package dev.tideline.server.access;

import java.net.InetAddress;
import java.util.Optional;

/** Who must prove what, on the SQL port and the HTTP port alike. */
public final class Logins {
    /** An admin who is in no catalog, so that the operator can get in whatever state that is in. */
    public static final String BUILT_IN = "tideline";

    private final Protection.Keys keys;

    public Logins(Protection.Keys keys) {
        this.keys = keys;
    }

    /** A secured node takes nobody's word, even on loopback: a proxy there could be speaking for anyone. */
    public boolean needsNoPassword(String user, InetAddress from) {
        return user.equals(BUILT_IN)
                && keys.credentials().isEmpty()
                && (from.isLoopbackAddress() || keys.password().isEmpty());
    }

    public Verifier verifier(String user) {
        return (user.equals(BUILT_IN) ? keys.password() : Optional.<Verifier>empty())
                .orElseGet(() -> Verifier.decoy(user));
    }
}
