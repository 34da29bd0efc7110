/** Times single queries beside DuckDB, in processor time too. */
package dev.tideline.bench.kernels;
