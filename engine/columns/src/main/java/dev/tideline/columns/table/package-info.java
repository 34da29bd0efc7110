/** Tables, snapshots, and the pages that list their segments with statistics. */
package dev.tideline.columns.table;
