/** Queries that go on past their snapshot, and the commits and inserted rows that a node's subscriptions share. */
package dev.tideline.server.subscribe;
