package dev.tideline.plan.certificate;

import java.util.Locale;

/** What a row waits for, from least to most. */
public enum Wait {
    /** Nothing: it leaves as soon as it is known. */
    STREAMS,
    /** Only the partitions that can affect it. */
    SEALED,
    /** All partitions of some input. */
    BARRIER;

    public Wait orLonger(Wait other) {
        return compareTo(other) >= 0 ? this : other;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
