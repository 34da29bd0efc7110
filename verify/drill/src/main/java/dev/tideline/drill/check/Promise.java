package dev.tideline.drill.check;

/** What Tideline's documents promise a client, as far as a client can tell. */
public enum Promise {
    EXACT("A final result equals single-node evaluation over one committed snapshot."),
    EARLY_ROWS("Rows sent before an error are true, and none is sent twice."),
    OVERFLOW("A sum fails with 22003 if, and only if, its exact total does not fit."),
    ATOMIC("A write is seen whole and once, or not at all, however often its load_id is repeated."),
    FRESH("A query holds every write acknowledged, or seen by another query, before it began."),
    ONE_ORDER("All snapshots, across tables and gateways, follow one order of writes."),
    REFUSED("A write that was refused, with 58000 or for a bad row, is not saved."),
    BLOCK_ATOMIC("Others see all of a transaction block's writes, in every table, or none."),
    BLOCK_UNSEEN("Others never see a write before its COMMIT is sent, nor one that was rolled back or abandoned."),
    BLOCK_READS(
            "A block sees its own writes once, beside any saved attempt's, and under REPEATABLE READ nobody else's new ones."),
    CORRECTED("A DELETE, an UPDATE or a MERGE changes just its rows, whole and once, however often it is repeated."),
    STAYS_DELETED("No row that was deleted or replaced comes back."),
    CONFLICTS("Upkeep, and changes to other rows, cause no conflict."),
    KEYS("No key is there twice, and concurrent upserts of one key each take effect, whole and once."),
    EXACTLY_ONCE("All the tables of a source hold the same beginning of each partition, and in the end all of it."),
    DURABLE("Every acknowledged write is there after the last fault."),
    THREE_COPIES("An acknowledged write has three copies."),
    DROPPED("A table is there until it is dropped, and stays gone afterwards."),
    EXPLICIT_ERRORS("A statement ends, with a documented error if it fails; an unreachable partition is named."),
    AVAILABLE("With any two nodes down, reading and writing go on."),
    HEALS("With no operator, the cluster returns to five voters and three copies of everything."),
    SCRUBBED("Damage that no query meets is repaired, so the disks hold three equal copies of everything."),
    DELETED("The files of dropped tables, merged segments and failed writes are deleted."),
    ENOUGH_EVIDENCE("Enough succeeded for the checks above to mean something.");

    private final String text;

    Promise(String text) {
        this.text = text;
    }

    public String text() {
        return text;
    }
}
