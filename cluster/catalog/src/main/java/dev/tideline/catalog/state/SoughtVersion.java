package dev.tideline.catalog.state;

/** The version that is reached from {@code first} by the entries up to {@code last}, stopping before any that is labelled later than {@code micros}. */
public record SoughtVersion(long first, long last, long micros) {
    public static SoughtVersion exactly(long version) {
        return new SoughtVersion(version, version, 0);
    }

    public boolean isBefore(long version, long timeOfDayMicros) {
        return version > last || (version > first && timeOfDayMicros > micros);
    }
}
