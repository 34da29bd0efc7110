/** Queries on made-up tables, with which a new node has its code compiled before clients need it. */
package dev.tideline.server.rehearsal;
