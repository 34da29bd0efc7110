/** Resolves names, and builds the plan of a query. */
package dev.tideline.sql.bind;
