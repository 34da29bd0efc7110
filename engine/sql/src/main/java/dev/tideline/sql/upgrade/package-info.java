/** Translates the views that earlier releases saved into today's SQL. Start at {@link dev.tideline.sql.upgrade.ViewUpgrade}. */
package dev.tideline.sql.upgrade;
