package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Directory;
import dev.tideline.server.system.GeneratedNames;
import java.util.List;
import java.util.function.Predicate;

/** Makes up the names of constraints and indexes just as PostgreSQL does, since migrations go by them. */
record ConstraintNames(WriteStatement write, CatalogObject table) {

    /** For an index or a key. */
    String ofIndex(List<String> columns, String suffix) {
        Directory directory = write.view().names().viewer().directory();
        return firstFree(
                columns,
                suffix,
                name -> directory.hasName(table.schema(), name) || (!suffix.equals("idx") && isOfAConstraint(name)));
    }

    /** For a check or a foreign key. */
    String ofConstraint(List<String> columns, String suffix) {
        return firstFree(columns, suffix, this::isOfAConstraint);
    }

    /** Another table's may have it after all, so the commit does not look again. */
    private boolean isOfAConstraint(String name) {
        Directory directory = write.view().state().directory();
        return directory.relationsIn(table.schema()).stream()
                .anyMatch(other -> other.kind() == CatalogObject.Kind.TABLE && directory.hasConstraint(other, name));
    }

    private String firstFree(List<String> columns, String suffix, Predicate<String> isTaken) {
        String name = GeneratedNames.of(table, columns, suffix);
        for (int number = 1; isTaken.test(name); number++) {
            name = GeneratedNames.of(table, columns, suffix + number);
        }
        return name;
    }
}
