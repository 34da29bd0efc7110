package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The codec lets any reference be null. One that got into the catalog would trip every node that read it, for ever. */
final class WellFormed {
    /** A command that was logged before a component was added has none, and must be applied as it was then. */
    private static final ClassValue<List<RecordComponent>> REQUIRED = new ClassValue<>() {
        @Override
        protected List<RecordComponent> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .filter(component ->
                            !component.getName().equals("loadId") && !component.isAnnotationPresent(Since.class))
                    .toList();
        }
    };

    private WellFormed() {}

    static void check(Object value) {
        switch (value) {
            case null -> throw new Refusal(SqlState.INTERNAL, "a command is incomplete");
            // Packing a segment into its page reads all of it, inside the rule.
            case Segment _ -> {}
            case List<?> list -> list.forEach(WellFormed::check);
            case Optional<?> optional -> optional.ifPresent(WellFormed::check);
            case Record record -> {
                REQUIRED.get(record.getClass()).forEach(component -> check(read(component, record)));
            }
            default -> {}
        }
    }

    private static Object read(RecordComponent component, Record record) {
        try {
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
