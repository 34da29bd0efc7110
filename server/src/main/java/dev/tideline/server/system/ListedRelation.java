package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Details;
import dev.tideline.columns.Column;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relation as the catalog lists it. To list a new kind, add it to {@link Kind}, and tell it apart in {@link VisibleObjects}.
 *
 * @param table its columns
 * @param stored empty for one of the system's, and for an index or a sequence
 */
record ListedRelation(
        long oid,
        RelationName name,
        long schemaOid,
        Kind kind,
        Table table,
        Details details,
        Optional<CatalogObject> stored) {
    enum Kind {
        TABLE("r"),
        VIEW("v"),
        MATERIALIZED_VIEW("m"),
        FOREIGN_TABLE("f"),
        INDEX("i"),
        SEQUENCE("S");

        /** As in {@code pg_class.relkind}. */
        final String letter;

        Kind(String letter) {
            this.letter = letter;
        }

        boolean hasQuery() {
            return this == VIEW || this == MATERIALIZED_VIEW;
        }
    }

    /** A column. Its number counts the relation's visible columns from one. */
    record Attribute(ListedRelation relation, int number, int ordinal) {
        Column column() {
            return relation.table().column(ordinal);
        }

        @Nullable
        String defaultText() {
            Details.ColumnDefault saved = relation.details().defaults().get(ordinal);
            return saved == null ? null : PortableTexts.inDefault(saved.text(), column().type(), saved.timeZone());
        }

        boolean hasDefault() {
            return relation.details().defaults().containsKey(ordinal);
        }

        @Nullable
        String comment() {
            return relation.details().comments().get(ordinal);
        }
    }

    Stream<Attribute> attributes() {
        List<Integer> ordinals = table.visibleOrdinals();
        return IntStream.range(0, ordinals.size())
                .mapToObj(index -> new Attribute(this, index + 1, ordinals.get(index)));
    }
}
