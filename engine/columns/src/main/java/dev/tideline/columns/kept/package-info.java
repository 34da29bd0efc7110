/** Where a node keeps the partial results that it has computed from its segments. */
package dev.tideline.columns.kept;
