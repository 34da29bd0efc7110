/**
 * PostgreSQL's grammar of queries, by recursive descent, with one file for each part. Start at {@link
 * dev.tideline.sql.parse.QueryGrammar}.
 *
 * <p>No rule goes back to read a token again, so the time is linear in the text. The grammar takes more than can be run:
 * the binder refuses the rest.
 */
package dev.tideline.sql.parse;
