package dev.tideline.plan.estimate;

/** How many values a table has, going by how many a sample of it has, and how many of those it has once, twice and three times. */
record DistinctValues(double seen, double once, double twice, double thrice) {
    /** Takes the share of the table's rows that are in the sample. */
    double inTable(double rate) {
        if (once == 0 || rate == 1) {
            return seen;
        }
        double samplesLeft = (1 - rate) / rate;
        // Chao and Lin's bound is right if all values are equally frequent, and too low otherwise.
        double even = once * once / (2 * twice + once / samplesLeft);
        return seen + Math.max(even, inALongTail(samplesLeft));
    }

    /**
     * Engen's extended negative binomial, which runs from even frequencies to Zipf's. In it, the ratio between neighbouring
     * counts rises in a straight line. Only the rise that chance cannot explain is believed.
     */
    private double inALongTail(double samplesLeft) {
        if (twice == 0) {
            return 0;
        }
        double first = 2 * twice / once;
        double slope = Math.min(1, 3 * (thrice - Math.sqrt(thrice)) / twice - first);
        if (slope <= 0) {
            return 0;
        }
        double shape = first / slope - 1;
        double growth = Math.log1p(slope * samplesLeft);
        return once / slope * (shape == 0 ? growth : -Math.expm1(-shape * growth) / shape);
    }
}
