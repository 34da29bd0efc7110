package dev.tideline.columns;

/**
 * @param longest what a table's column declares beyond its type, which only writes look at: the n of VARCHAR(n), or
 *     {@link #NO_DECLARED_SCALE}, or the p of TIMESTAMP(p), counted down from {@link #WHOLE_SECONDS}, or a {@link PlaceLimit}'s
 *     modifier, negated; otherwise zero
 */
public record Column(String name, Type type, boolean nullable, int longest) {
    /** As PostgreSQL marks a plain NUMERIC, with a type modifier of -1. */
    private static final int NO_DECLARED_SCALE = -1;

    private static final int WHOLE_SECONDS = -2;

    /** Those of a time that declares none. */
    public static final int ALL_FRACTION_DIGITS = 6;

    public Column(String name, Type type, boolean nullable) {
        this(name, type, nullable, 0);
    }

    /** A record cannot be read back, and a REGCLASS would keep a name that may change. */
    public void requireStorable() {
        if (type.element() instanceof RecordType || type.element() instanceof NamedOidType) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "column \"%s\" has pseudo-type %s. Cast it to text."
                            .formatted(name, type.element().postgres().longName()));
        }
    }

    /** This column of times, rounded to so many digits of a second. */
    public Column withFractionDigits(int digits) {
        return new Column(name, type, nullable, digits >= ALL_FRACTION_DIGITS ? 0 : WHOLE_SECONDS - digits);
    }

    public int fractionDigits() {
        return longest <= WHOLE_SECONDS && !type.isPlace() ? WHOLE_SECONDS - longest : ALL_FRACTION_DIGITS;
    }

    public Column with(PlaceLimit limit) {
        return new Column(name, type, nullable, -limit.modifier());
    }

    public PlaceLimit placeLimit() {
        return type.isPlace() && longest < NO_DECLARED_SCALE ? PlaceLimit.ofModifier(-longest) : PlaceLimit.NONE;
    }

    public Column named(String other) {
        return new Column(other, type, nullable, longest);
    }

    public Column notNull() {
        return new Column(name, type, false, longest);
    }

    public Column orNull() {
        return new Column(name, type, true, longest);
    }

    /** The column that one element of this array would have. */
    public Column element() {
        return new Column(name, type.element(), true, refusesRounding() ? longest : 0);
    }

    /** This column of decimals, for when its scale is only that of the query that made it, or of dates that drop no time of day. */
    public Column withoutRounding() {
        return new Column(name, type, nullable, NO_DECLARED_SCALE);
    }

    /** Whether a value with further digits is refused, since nobody asked for it to be rounded. */
    public boolean refusesRounding() {
        return longest == NO_DECLARED_SCALE;
    }
}
