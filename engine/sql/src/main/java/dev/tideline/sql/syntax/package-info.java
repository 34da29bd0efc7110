/** Tokens, and what the parser needs to accept PostgreSQL's dialect. */
package dev.tideline.sql.syntax;
