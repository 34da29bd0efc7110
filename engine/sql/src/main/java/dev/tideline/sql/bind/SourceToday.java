package dev.tideline.sql.bind;

import dev.tideline.columns.table.RelationName;
import dev.tideline.plan.function.QuotingFunctions;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What has become of a relation that a stored text names.
 *
 * @param isStillNamed whether the name in the text means it for the reader too
 * @param columnsThen under the names that the text knows
 * @param read the places among those of the columns that the text reads
 * @param placesThen for each of today's columns, its place among those; negative for a later one
 */
public record SourceToday(
        RelationName nameThen,
        RelationName name,
        boolean isStillNamed,
        List<String> columnsThen,
        Set<Integer> read,
        List<String> columns,
        List<Integer> placesThen) {

    /** Whether a star would now stand for other columns. */
    boolean isReshaped() {
        return !placesThen.equals(IntStream.range(0, columnsThen.size()).boxed().toList());
    }

    boolean hasOtherColumns() {
        return isReshaped() || !columns.equals(columnsThen);
    }

    boolean isAltered() {
        return hasOtherColumns() || !name.equals(nameThen);
    }

    /** Today's name of a column, in any quotes that it needs. NULL for one that the text does not read, which may be gone. */
    String spelled(int placeThen) {
        int place = placesThen.indexOf(placeThen);
        return place >= 0 && read.contains(placeThen) ? QuotingFunctions.name(columns.get(place)) : "NULL";
    }

    String qualified() {
        return QuotingFunctions.name(name.schema()) + "." + QuotingFunctions.name(name.name());
    }
}
