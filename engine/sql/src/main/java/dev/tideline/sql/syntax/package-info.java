/** Tokens, and the names of tables and types. */
package dev.tideline.sql.syntax;
