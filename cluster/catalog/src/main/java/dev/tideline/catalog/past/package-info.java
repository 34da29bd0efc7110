/** Earlier versions of the catalog, which the voters keep on disk for as long as {@code keep_history} says. */
package dev.tideline.catalog.past;
