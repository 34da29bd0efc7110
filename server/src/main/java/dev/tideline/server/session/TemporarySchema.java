package dev.tideline.server.session;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A session's schema for temporary tables and views. It has none until it makes one. */
public final class TemporarySchema {
    /** A schema's name, which is the session's until it runs {@code release}. What is in the schema is then dropped. */
    public record Lease(String schema, BooleanSupplier isEmpty, Runnable release) {}

    private Optional<Lease> lease = Optional.empty();

    public Optional<String> name() {
        return lease.map(Lease::schema);
    }

    public String claim(Supplier<Lease> source) {
        Lease held = lease.orElseGet(source);
        lease = Optional.of(held);
        return held.schema();
    }

    /** Whether, outside a block, the session would miss nothing without it. */
    boolean holdsNothing() {
        return lease.map(held -> held.isEmpty().getAsBoolean()).orElse(true);
    }

    void discard() {
        lease.ifPresent(held -> held.release().run());
        lease = Optional.empty();
    }
}
