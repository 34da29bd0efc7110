/** The immutable file in which rows are stored, with its reader and writer. */
package dev.tideline.columns.segment;
