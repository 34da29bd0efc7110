package dev.tideline.plan;

public record SortKey(int column, boolean descending, boolean nullsFirst) {}
