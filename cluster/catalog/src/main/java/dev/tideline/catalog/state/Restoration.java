package dev.tideline.catalog.state;

/**
 * How a catalog goes on from another's backup. Its versions are its own, so it needs other ids for new objects, and the
 * clock by which load ids and deletes were dated.
 *
 * @param idBase is added to a version to make an object's id
 * @param clockShiftMillis is added to the time in each entry of the log
 */
public record Restoration(long idBase, long clockShiftMillis) {
    static final Restoration NONE = new Restoration(0, 0);
}
