package dev.tideline.sql.typing;

import dev.tideline.columns.DateStyle;
import dev.tideline.columns.Type;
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

    /** As {@link #inPrepared}, and a cast between a text and a date also keeps its author's DateStyle. */
    public static <T> T inView(Optional<Zone> writtenIn, Supplier<T> binding) {
        DateStyle style = writtenIn.map(Zone::style).orElse(DateStyle.ONLY_ISO);
        return during(get().with(style), () -> inPrepared(writtenIn, binding));
    }

    /** As in PostgreSQL, a quoted time stays the one that its author meant. All else follows the reader's zone. */
    public static <T> T inPrepared(Optional<Zone> writtenIn, Supplier<T> binding) {
        return ScopedValue.where(OF_CONSTANTS, writtenIn.orElse(get())).call(binding::get);
    }

    /** TRY_CAST is for texts of unknown form, so it takes no number for the month unless somebody has set a DateStyle. */
    public static <T> T withoutGuessing(Supplier<T> binding) {
        return style().equals(DateStyle.USUAL) ? during(get().with(DateStyle.ONLY_ISO), binding) : binding.get();
    }

    /** The zone in which a quoted value is read. Only one with times in it needs the session's. */
    static Zone forText(Type type, boolean isParameter) {
        if (!type.element().isTime() || (!CURRENT.isBound() && !type.element().equals(Type.TIMESTAMPTZ))) {
            return Zone.USUAL;
        }
        return isParameter ? get() : OF_CONSTANTS.orElse(get());
    }

    static DateStyle style() {
        return CURRENT.orElse(Zone.USUAL).style();
    }

    /** Fails outside {@link #during}, so that no zone is ever assumed. */
    static Zone get() {
        return CURRENT.get();
    }
}
