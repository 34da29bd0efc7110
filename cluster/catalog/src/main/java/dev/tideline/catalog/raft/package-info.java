/** Runs Apache Ratis, which orders the catalog's commands among five voters. */
package dev.tideline.catalog.raft;
