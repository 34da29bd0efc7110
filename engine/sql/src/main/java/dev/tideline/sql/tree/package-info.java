/** The syntax tree of a query: what was written, before any name is looked up. */
package dev.tideline.sql.tree;
