package dev.tideline.files;

import dev.tideline.columns.Zone;
import org.jspecify.annotations.Nullable;

/**
 * How to read the values that a file leaves open to doubt.
 *
 * @param hasZone whether the user chose the zone
 */
public record ValueOptions(
        Zone zone, boolean hasZone, @Nullable DatePattern datePattern, boolean decimalComma) {
    public static final ValueOptions PLAIN = new ValueOptions(Zone.UTC, false, null, false);
}
