/** Gives any PostgreSQL client on this machine a session that outlives its node. */
package dev.tideline.cli.proxy;
