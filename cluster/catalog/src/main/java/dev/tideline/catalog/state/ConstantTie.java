package dev.tideline.catalog.state;

import java.util.List;
import java.util.Optional;

/**
 * What the constants mean in a view or a default that was stored without that. It does nothing if the text has been replaced or
 * tied meanwhile.
 *
 * @param column the default's, or {@link Details#WHOLE} for a view
 */
public record ConstantTie(long relation, int column, String text, List<NameConstant> constants) {
    Directory appliedTo(Directory directory) {
        return column == Details.WHOLE ? withView(directory) : withDefault(directory);
    }

    private Directory withView(Directory directory) {
        StoredView view = directory
                .find(relation)
                .map(found -> directory.views.byName().get(found.name()))
                .orElse(null);
        if (view == null || !view.query().equals(text) || !view.constants().isEmpty()) {
            return directory;
        }
        return directory.with(
                directory.views.with(ViewSources.noted(view, directory).tiedTo(constants, directory)));
    }

    private Directory withDefault(Directory directory) {
        Details.ColumnDefault saved = directory.registry.of(relation).defaults().get(column);
        if (saved == null || !saved.text().equals(text) || !saved.constants().isEmpty()) {
            return directory;
        }
        var tied = new Details.ColumnDefault(text, saved.dialect(), saved.timeZone(), constants);
        return directory.withDetails(relation, details -> details.withDefault(column, Optional.of(tied)));
    }
}
