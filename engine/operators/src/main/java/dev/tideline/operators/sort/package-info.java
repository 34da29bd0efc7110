/** ORDER BY, in memory and on disk. */
package dev.tideline.operators.sort;
