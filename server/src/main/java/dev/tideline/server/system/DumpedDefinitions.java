package dev.tideline.server.system;

import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.FileLocation;
import dev.tideline.catalog.state.ForeignFiles;
import dev.tideline.columns.ObjectIds;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.DumpedClauses;
import dev.tideline.sql.DumpedDigits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows of pg_catalog that make pg_dump write {@link DumpedClauses}. Other tools would take them at their word, and get none. */
final class DumpedDefinitions {
    /** pg_dump adds one that is not validated after the rows. An OID of zero means any. */
    record Check(long oid, ListedRelation table, String name, String clause, boolean isValidated) {
        String definition() {
            return DumpedClauses.asCheck(clause) + (isValidated ? "" : " NOT VALID");
        }
    }

    /** Every relation's OID is below this. */
    private static final long FIRST_OID_OF_RETENTION = 1L << 31;

    private DumpedDefinitions() {}

    static Stream<Check> checks(Viewer viewer) {
        return viewer.isDumping()
                ? viewer.objects().relations().flatMap(table -> checksOf(table).stream())
                : Stream.empty();
    }

    private static List<Check> checksOf(ListedRelation relation) {
        if (relation.kind() != ListedRelation.Kind.TABLE || relation.stored().isEmpty()) {
            return List.of();
        }
        Table table = relation.table();
        List<Check> checks = new ArrayList<>();
        Optional<String> digits = DumpedDigits.clauseOf(table.visibleColumns());
        if (!table.partitionKey().isEmpty()) {
            String clause = table.partitionKey().stream()
                    .map(ordinal ->
                            QuotingFunctions.delimited(table.column(ordinal).name()))
                    .collect(Collectors.joining(", ", "PARTITION BY HASH (", ") PARTITIONS " + table.partitions()));
            checks.add(new Check(
                    relation.oid(),
                    relation,
                    DumpedClauses.PARTITIONS,
                    clause + digits.map(more -> " " + more).orElse(""),
                    true));
        } else {
            digits.ifPresent(
                    clause -> checks.add(new Check(relation.oid(), relation, DumpedClauses.DIGITS, clause, true)));
        }
        relation.details().retention().ifPresent(kept -> {
            String clause = "SET (retention = %s, retention_column = %s)"
                    .formatted(
                            QuotingFunctions.literal(kept.period()),
                            QuotingFunctions.delimited(
                                    table.column(kept.column()).name()));
            checks.add(new Check(
                    FIRST_OID_OF_RETENTION + relation.oid(), relation, DumpedClauses.RETENTION, clause, false));
        });
        if (!table.sortKey().isEmpty()) {
            String columns = table.sortKey().stream()
                    .map(ordinal ->
                            QuotingFunctions.delimited(table.column(ordinal).name()))
                    .collect(Collectors.joining(", "));
            String clause = "SET (sort_key = " + QuotingFunctions.literal(columns) + ")";
            checks.add(new Check(0, relation, DumpedClauses.SORT_KEY, clause, false));
        }
        return List.copyOf(checks);
    }

    static CatalogRows<?> aggregates(Viewer viewer) {
        return CatalogRows.of(
                        viewer.isDumping()
                                ? CatalogProcedures.all(viewer).filter(CatalogProcedures.Procedure::isAggregate)
                                : Stream.<CatalogProcedures.Procedure>empty())
                .with("aggfnoid", aggregate -> ObjectIds.pack(aggregate.oid(), aggregate.name()))
                .with("agginitval", CatalogProcedures.Procedure::source)
                .always("aggkind", "n")
                .always("aggtransfn", ObjectIds.pack(0, DumpedClauses.AGGREGATE))
                .always("aggtranstype", Type.TEXT.postgres().oid())
                .always("aggfinalmodify aggmfinalmodify", "r");
    }

    static CatalogRows<?> foreignTables(Viewer viewer) {
        Directory directory = viewer.get().directory();
        boolean isDumping = viewer.isDumping();
        return CatalogRows.of(viewer.objects()
                        .relations()
                        .filter(relation -> relation.kind() == ListedRelation.Kind.FOREIGN_TABLE))
                .with("ftrelid", ListedRelation::oid)
                .with(
                        "ftoptions",
                        relation ->
                                isDumping ? options(relation.details().files().orElseThrow(), directory) : null)
                .always("ftserver", CatalogDependencies.FILES);
    }

    private static List<String> options(ForeignFiles files, Directory directory) {
        FileLocation location = directory.location(files.location());
        String url = QuotingFunctions.literal(location.address().urlOf(files.path()));
        String source = switch (files.kind()) {
            case PARQUET -> "PARQUET " + url;
            case ICEBERG_FOLDER -> "ICEBERG " + url;
            case ICEBERG_CATALOG ->
                "ICEBERG %s IN LOCATION %s"
                        .formatted(QuotingFunctions.literal(files.path()), QuotingFunctions.delimited(location.name()));
        };
        return List.of(
                files.fields().stream().map(QuotingFunctions::literal).collect(Collectors.joining(", ", "fields=", "")),
                "files=FROM " + source);
    }
}
