package dev.tideline.lake;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.files.Structs;
import dev.tideline.files.parquet.ParquetFile;
import dev.tideline.files.parquet.ParquetFile.Field;
import dev.tideline.files.parquet.ParquetStatistics;
import dev.tideline.files.parquet.ParquetTypes;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.parquet.format.RowGroup;

/** Finds a table's columns in one file. */
record FileFields(String url, ParquetFile file, List<Field> fields, boolean byFieldId) {
    FileFields(String url, ParquetFile file, boolean byFieldId) {
        this(url, file, ParquetFile.reading(url, file::fields), byFieldId);
    }

    /** Empty if the file lacks it. Fails unless the column can take the field's values unchanged. */
    Optional<Field> find(String wanted, Column column) {
        Optional<Field> found = byFieldId ? byId(wanted, column) : byName(wanted);
        found.ifPresent(field -> {
            Type stored = ParquetFile.reading(url, () -> ParquetTypes.of(field));
            if (!canHold(column.type(), stored) && !hasOnlyNulls(field)) {
                throw new SqlException(
                        SqlState.TYPE_MISMATCH,
                        "%s has column \"%s\" as %s, and the table as %s"
                                .formatted(url, field.name(), stored, column.type()));
            }
        });
        return found;
    }

    /** Also fails if a struct's field would be rounded. An Iceberg table's schema has been compared already. */
    Optional<Field> findToRead(String wanted, Column column) {
        Optional<Field> found = find(wanted, column);
        if (!byFieldId && !column.type().fields().isEmpty()) {
            found.ifPresent(field -> refuseRounding(field, column));
        }
        return found;
    }

    private void refuseRounding(Field field, Column column) {
        Structs.roundedField(column.type(), ParquetFile.reading(url, () -> ParquetTypes.withFields(field)))
                .filter(_ -> !hasOnlyNulls(field))
                .ifPresent(member -> {
                    throw new SqlException(
                            SqlState.TYPE_MISMATCH,
                            "%s has the field %s, which the table's column \"%s\" would round. Create the foreign table again."
                                    .formatted(url, member, column.name()));
                });
    }

    boolean hasOnlyNulls(Field field) {
        return ParquetFile.reading(url, () -> ParquetStatistics.hasOnlyNulls(file, field));
    }

    ColumnStatistics statistics(RowGroup group, Field field, Type type) {
        return ParquetFile.reading(url, () -> ParquetStatistics.of(file, group, field, type));
    }

    /** A number that does not fit, or a text that is no value of the type, fails when it is read. */
    boolean canHold(Type column, Type stored) {
        if (column.isArray() && stored.isArray()) {
            return column.element().kind() != Type.Kind.DECIMAL
                    ? canHold(column.element(), stored.element())
                    : stored.element().isDecimal()
                            && column.element().scale() >= stored.element().scale();
        }
        return column.equals(stored)
                || (byFieldId && isMarkedOtherwise(column, stored))
                || ((stored.isInteger() || stored.isDecimal())
                        && (column.isDecimal() || column.isNumeric() || (column.isInteger() && stored.scale() == 0)))
                || (column.equals(Type.DOUBLE) && (stored.equals(Type.REAL) || stored.equals(Type.INTEGER)))
                || (column.equals(Type.TEXT) && (stored.equals(Type.BYTEA) || stored.isJson()))
                || (column.isJson() && stored.isJson())
                || stored.equals(Type.TEXT);
    }

    /** An Iceberg table's schema says what its stored values mean, and some writers leave out Parquet's mark, or set it wrongly. */
    private static boolean isMarkedOtherwise(Type column, Type stored) {
        List<Type> timestamps = List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ);
        return (timestamps.contains(column) && timestamps.contains(stored))
                || (column.equals(Type.UUID) && stored.equals(Type.BYTEA));
    }

    private Optional<Field> byName(String name) {
        // As columns are named. In lower case, a dotted capital I is two characters, and a dotless i stays apart from
        // i.
        String lowerCase = name.toLowerCase(Locale.ROOT);
        List<Field> matches = fields.stream()
                .filter(field -> field.name().toLowerCase(Locale.ROOT).equals(lowerCase))
                .toList();
        if (matches.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_COLUMN,
                    "%s has several columns named \"%s\", but for their case".formatted(url, name));
        }
        return matches.stream().findFirst();
    }

    private Optional<Field> byId(String wanted, Column column) {
        if (!fields.stream().allMatch(field -> field.schema().isSetField_id())) {
            throw SqlException.notSupported(url + ": an Iceberg data file without field ids");
        }
        Optional<Field> found = fields.stream()
                .filter(field -> field.schema().getField_id() == IcebergColumns.id(wanted))
                .findFirst();
        if (found.isPresent() && found.get().isNested()) {
            SortedMap<Integer, String> members = new TreeMap<>();
            addMembers(found.get(), members);
            if (!IcebergColumns.field(IcebergColumns.id(wanted), members).equals(wanted)) {
                throw SqlException.notSupported(
                        "%s: a struct, in column \"%s\", whose members changed after the file was written"
                                .formatted(url, column.name()));
            }
        }
        return found;
    }

    private static void addMembers(Field field, Map<Integer, String> members) {
        if (field.isList()) {
            addMembers(field.element(), members);
        } else if (field.isMap()) {
            field.children().getFirst().children().forEach(part -> addMembers(part, members));
        } else {
            for (Field member : field.children()) {
                members.put(member.schema().getField_id(), member.name());
                addMembers(member, members);
            }
        }
    }
}
