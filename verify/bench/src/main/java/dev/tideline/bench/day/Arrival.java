package dev.tideline.bench.day;

/**
 * A request in a schedule.
 *
 * @param offsetNanos from the start of the timed part of its phase. It is negative in the lead-in.
 * @param node whose analysts ask the query. A commit goes to whichever feed is free.
 * @param text SQL, or a commit's rows as CSV
 */
record Arrival(long offsetNanos, int node, DayRequest request, String text) {}
