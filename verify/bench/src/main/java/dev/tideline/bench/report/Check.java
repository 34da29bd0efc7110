package dev.tideline.bench.report;

/**
 * One figure held against its limit.
 *
 * @param baseline the figure that the limit is worked out from, or NaN if it is fixed
 */
public record Check(String label, double baseline, double measured, double limit, String unit, boolean isFloor) {
    /** A time that may be up to {@code factor} times its baseline, plus some slack. */
    public static Check within(String label, double millis, double baseline, double factor, double slackMillis) {
        return new Check(label, baseline, millis, factor * baseline + slackMillis, "ms", false);
    }

    public static Check atMost(String label, double measured, double limit, String unit) {
        return new Check(label, Double.NaN, measured, limit, unit, false);
    }

    public static Check atLeast(String label, double measured, double limit, String unit) {
        return new Check(label, Double.NaN, measured, limit, unit, true);
    }

    public boolean isMet() {
        return strain() <= 1;
    }

    /** How much of what is allowed it takes. */
    public double strain() {
        return measured == limit ? 1 : isFloor ? limit / measured : measured / limit;
    }

    String summary() {
        return "%s: %s %s against %s %s"
                .formatted(
                        label,
                        ReportTable.figure(measured),
                        unit,
                        isFloor ? "at least" : "at most",
                        ReportTable.figure(limit));
    }
}
