/** Rows on a node's own disk, for as long as a query needs them: checksummed blocks, and buffers that overflow into them. */
package dev.tideline.columns.spill;
