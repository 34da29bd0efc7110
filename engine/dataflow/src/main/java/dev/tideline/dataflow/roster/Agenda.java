package dev.tideline.dataflow.roster;

/**
 * What one scheduler must have done.
 *
 * @param listed the splits that are dealt at the start, which in all but a long scan is every one
 * @param rest those that are made as nodes come to need them
 */
public record Agenda(SplitQueue listed, SplitCursor rest) {
    public int size() {
        return listed.splits().size() + rest.undrawn();
    }
}
