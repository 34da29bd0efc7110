package dev.tideline.catalog.state;

/** A node of the cluster, with its transport's address. Numbers run from 0 and are never reused. */
public record Member(int number, String host, int port, boolean voter) {}
