/**
 * Rows between stages. A {@link dev.tideline.dataflow.shuffle.RowIndex} knows how rows are cut and selected; the rest
 * stores and fetches them whatever their cut.
 */
package dev.tideline.dataflow.shuffle;
