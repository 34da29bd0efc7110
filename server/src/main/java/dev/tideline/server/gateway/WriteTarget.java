package dev.tideline.server.gateway;

import dev.tideline.catalog.state.IdentityColumn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.keys.KeyedInsert;
import dev.tideline.server.keys.ProposedRows;
import dev.tideline.server.keys.TableChecks;
import dev.tideline.server.session.Request;
import dev.tideline.sql.bind.ConflictAction;
import dev.tideline.storage.Write;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The one door by which a statement adds rows to a table. Whoever has one has waited for its lock, and has its checks and keys. */
final class WriteTarget {
    interface Source {
        /** Returns any rows that workers have stored instead. */
        Stored writeTo(Consumer<Batch> out) throws IOException;
    }

    record Stored(List<Segment> segments, RowChecksum checksum) {
        static final Stored NONE = new Stored(List.of(), RowChecksum.EMPTY);
    }

    private final WriteStatement write;
    private final TableSnapshot content;
    private final TableChecks checks;

    private WriteTarget(WriteStatement write, TableSnapshot content, TableChecks checks) {
        this.write = write;
        this.content = content;
        this.checks = checks;
    }

    /** Call before anything else is bound: see {@link WriteStatement#awaitUnlocked}. */
    static WriteTarget open(
            String name, Privilege needed, boolean mayRead, TableProbes probes, Request request, WriteStatement write) {
        write.awaitUnlocked(name, needed, mayRead);
        return toCheck(name, needed, probes, request, write);
    }

    /** For a definition that only finds out whether rows could be added. No lock holds that up. */
    static WriteTarget toCheck(
            String name, Privilege needed, TableProbes probes, Request request, WriteStatement write) {
        TableSnapshot content = write.view().names().content(name, needed);
        return new WriteTarget(
                write,
                content,
                new ConstraintChanges(probes.planner(), probes, request, write).checksOf(content.table()));
    }

    /** For a definition that fills a new table or column. It tests any constraints itself, and only its commit waits for a lock. */
    static WriteTarget ofDefinition(TableSnapshot content, WriteStatement write) {
        return new WriteTarget(write, content, new TableChecks(content.table(), List.of()));
    }

    Table table() {
        return content.table();
    }

    TableChecks checks() {
        return checks;
    }

    /** Call this and {@link #numbering} while the snapshot is open. */
    Optional<IdentityColumn> identity() {
        return Identities.of(table(), write.view().state());
    }

    /** Draws up to so many values, for rows that have NULL in the identity column. */
    UnaryOperator<Batch> numbering(IdentityColumn identity, long most, boolean areUntold) {
        return write.identities().filling(table(), identity, most, areUntold, write);
    }

    /** Returns how many rows were added: none, if it is the whole transaction and proves to be a repeat. */
    long addRows(Source rows) throws IOException {
        if (!table().keys().isEmpty()) {
            return addRows(ConflictAction.FAIL, rows, _ -> {});
        }
        Write own = file();
        long before = own.rows();
        long added = append(rows.writeTo(checks.before(own)), true) + own.rows() - before;
        return write.end(table()) ? 0 : added;
    }

    /** Likewise, counting the rows that were updated instead. */
    long addRows(ConflictAction action, Source rows, Consumer<Batch> returned) throws IOException {
        file();
        KeyedInsert insert = new KeyedInsert(write.keys(), checks, action, this::file, returned);
        long stored = append(rows.writeTo(insert::add), true);
        insert.finish(write.alone(), write.caller().client());
        return write.end(table()) ? 0 : stored + insert.tell();
    }

    /** Rows that have been admitted, each of which is a later statement of the same block. Their action tells nothing of rows. */
    void addRepeats(ConflictAction action, Batch rows) {
        Write own = file();
        if (table().keys().isEmpty()) {
            own.add(rows);
        } else {
            write.keys().propose(ProposedRows.ofRepeats(rows, action, checks)).tell();
        }
        write.end(table());
    }

    /** For a transaction that commits next, and tells nobody what became of its rows. So their keys are looked up only then. */
    void addRowsUncounted(ConflictAction action, Batch admitted) {
        Write own = file();
        if (table().keys().isEmpty()) {
            own.add(admitted);
        } else {
            write.keys().propose(new ProposedRows(admitted, action, checks, List.of(), false));
        }
        write.caller().noteWrite(write.view().changes(), table());
    }

    /**
     * Takes the new rows of an UPDATE or a MERGE, whose plan has tested the checks.
     *
     * @param haveNewKeys false if each has the keys of the row that it replaces
     */
    void addVersions(Function<Consumer<Batch>, Stored> rows, boolean haveNewKeys) {
        write.keys().noteTable(table());
        Write own = file();
        append(
                rows.apply(some -> {
                    if (some.size() > 0) {
                        own.add(some);
                        if (haveNewKeys) {
                            write.keys().noteRows(table(), some);
                        }
                    }
                }),
                haveNewKeys);
    }

    private Write file() {
        return write.view().changes().write(content);
    }

    private long append(Stored stored, boolean haveNewKeys) {
        if (!stored.segments().isEmpty()) {
            // The rows of earlier statements come first.
            write.keys().flush();
            write.view().changes().append(table(), stored.segments(), stored.checksum());
            if (haveNewKeys) {
                write.keys().noteManyRows(table());
            }
        }
        write.caller().noteWrite(write.view().changes(), table());
        return stored.checksum().rows();
    }
}
