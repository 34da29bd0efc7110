package dev.tideline.sql.typing;

import dev.tideline.columns.text.Zone;
import java.util.function.Supplier;

/**
 * The time zone of the statement that is being bound. Any coercion may need it, so it is a scoped value and not an argument.
 * It ends up in the plan as a literal: nothing reads it after binding.
 */
public final class SessionZone {
    private static final ScopedValue<Zone> CURRENT = ScopedValue.newInstance();

    private SessionZone() {}

    public static <T> T during(Zone zone, Supplier<T> binding) {
        return ScopedValue.where(CURRENT, zone).call(binding::get);
    }

    /** Fails outside {@link #during}, so that no zone is ever assumed. */
    static Zone get() {
        return CURRENT.get();
    }
}
