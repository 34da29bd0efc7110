package dev.tideline.sql.typing;

import dev.tideline.columns.Zone;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The time zone of the statement that is being bound. Any coercion may need it, so it is a scoped value and not an argument.
 * It ends up in the plan as a literal: nothing reads it after binding.
 */
public final class SessionZone {
    private static final ScopedValue<Zone> CURRENT = ScopedValue.newInstance();

    private static final ScopedValue<Zone> OF_CONSTANTS = ScopedValue.newInstance();

    private SessionZone() {}

    public static <T> T during(Zone zone, Supplier<T> binding) {
        return ScopedValue.where(CURRENT, zone).call(binding::get);
    }

    /** As in PostgreSQL, a quoted time in a view or a prepared statement stays the moment that its author meant. All else follows the reader's zone. */
    public static <T> T inView(Optional<Zone> writtenIn, Supplier<T> binding) {
        return ScopedValue.where(OF_CONSTANTS, writtenIn.orElse(get())).call(binding::get);
    }

    static Zone ofConstants() {
        return OF_CONSTANTS.orElse(get());
    }

    /** Fails outside {@link #during}, so that no zone is ever assumed. */
    static Zone get() {
        return CURRENT.get();
    }
}
