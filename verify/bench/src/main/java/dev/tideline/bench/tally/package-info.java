/** The freight mix written out by hand, to answer it for billions of rows in one pass. */
package dev.tideline.bench.tally;
