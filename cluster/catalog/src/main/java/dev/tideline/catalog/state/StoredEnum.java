package dev.tideline.catalog.state;

import dev.tideline.columns.EnumLabels;

/**
 * An enum of the catalog. No two have one name, even in different schemas, so a view's text means the same on any search path.
 *
 * @param schema its id
 */
public record StoredEnum(EnumLabels type, long schema, long owner) {}
