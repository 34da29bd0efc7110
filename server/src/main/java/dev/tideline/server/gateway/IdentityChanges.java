package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.IdentityColumn;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import dev.tideline.sql.IdentityClause;
import dev.tideline.sql.ObjectStatement;
import java.math.BigInteger;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Adds, restarts and drops a table's identity column. */
record IdentityChanges(WriteStatement write) {
    void add(CatalogObject relation, String column, IdentityClause clause) {
        int ordinal = ColumnChanges.ordinal(tableOf(relation), column);
        current(relation).ifPresent(other -> {
            throw other.column() == ordinal
                    ? new SqlException(SqlState.WRONG_STATE, "column \"" + column + "\" is already an identity column")
                    : SqlException.notSupported("A second identity column in a table");
        });
        begin(
                relation,
                new IdentityColumn(ordinal, clause.isAlways(), clause.start(), clause.step(), 0, 0),
                clause.next());
    }

    void alter(CatalogObject relation, ObjectStatement.IdentityAction action) {
        int ordinal = ColumnChanges.ordinal(tableOf(relation), action.column());
        IdentityColumn old = current(relation)
                .filter(identity -> identity.column() == ordinal)
                .orElse(null);
        if (old == null) {
            if (action instanceof ObjectStatement.DropIdentity drop && drop.ifExists()) {
                return;
            }
            throw new SqlException(
                    SqlState.WRONG_STATE, "column \"" + action.column() + "\" is not an identity column");
        }
        switch (action) {
            case ObjectStatement.DropIdentity _ ->
                write.step(new ObjectChange.SetIdentity(relation.id(), Optional.empty()));
            case ObjectStatement.RestartIdentity restart ->
                begin(relation, old, restart.next().orElse(old.start()));
            case ObjectStatement.SetGenerated set ->
                write.step(new ObjectChange.SetIdentity(
                        relation.id(),
                        Optional.of(new IdentityColumn(
                                ordinal, set.isAlways(), old.start(), old.step(), old.next(), old.generation()))));
        }
    }

    /** For TRUNCATE. */
    void restart(CatalogObject relation) {
        current(relation).ifPresent(old -> begin(relation, old, old.start()));
    }

    /**
     * For setval. A counter that nobody has drawn from is moved on at once, and for good, as in PostgreSQL. A restart would fail the
     * COPY that a parallel restore runs beside it.
     */
    void setNext(CatalogObject relation, IdentityColumn old, long next) {
        BigInteger[] steps = BigInteger.valueOf(next)
                .subtract(BigInteger.valueOf(old.next()))
                .divideAndRemainder(BigInteger.valueOf(old.step()));
        boolean isUnused = old.next() == old.start()
                && !write.view().mayBeOld()
                && write.view()
                        .committed()
                        .directory()
                        .details(relation)
                        .identity()
                        .equals(Optional.of(old));
        boolean isAhead = steps[0].signum() >= 0 && steps[0].bitLength() < Integer.SIZE && steps[1].signum() == 0;
        if (!(isUnused && isAhead && skips(relation, old, steps[0].intValue()))) {
            begin(relation, old, next);
        }
    }

    /** False if someone has drawn since the snapshot, and so may have values in hand. */
    private boolean skips(CatalogObject relation, IdentityColumn old, int count) {
        return count == 0
                || write.catalog()
                                .submit(new Command.DrawIdentities(relation.id(), old.generation(), count))
                                .orThrow()
                                .id()
                        == old.next();
    }

    /** Starts a new count. A row that came meanwhile would keep a value of an old one. */
    void begin(CatalogObject relation, IdentityColumn like, long next) {
        ConstraintChanges.holdRows(relation, write);
        long generation = ThreadLocalRandom.current().nextLong();
        write.step(new ObjectChange.SetIdentity(
                relation.id(),
                Optional.of(new IdentityColumn(
                        like.column(), like.isAlways(), like.start(), like.step(), next, generation))));
    }

    private Optional<IdentityColumn> current(CatalogObject relation) {
        return write.view().state().directory().details(relation).identity();
    }

    private Table tableOf(CatalogObject relation) {
        return write.view().state().directory().definition(relation);
    }
}
