/** The packed encodings of one column's values, and tests that run on them without decoding. */
package dev.tideline.columns.chunk;
