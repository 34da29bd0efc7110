package dev.tideline.bench.where;

/** A named stretch of a run, in seconds of Unix time. */
record TimeWindow(String name, double from, double to) {
    static TimeWindow parse(String text) {
        String[] parts = text.split("[=,]", -1);
        if (parts.length != 3) {
            throw new IllegalArgumentException("A window is NAME=FROM,TO, in seconds of Unix time.");
        }
        return new TimeWindow(parts[0], Double.parseDouble(parts[1]), Double.parseDouble(parts[2]));
    }

    boolean holds(double unixSeconds) {
        return from <= unixSeconds && unixSeconds <= to;
    }
}
