package dev.tideline.catalog.state;

import java.util.Optional;

/**
 * What makes a view a materialized one.
 *
 * @param isFresh whether it is read from kept states, and so needs no refresh
 * @param table otherwise, the key of the table that has its rows, once it has been refreshed. That goes when the view does.
 */
public record Materialization(boolean isFresh, Optional<String> table) {}
