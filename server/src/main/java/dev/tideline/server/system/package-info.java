/** The system tables, and the pg_catalog that tools read. */
package dev.tideline.server.system;
