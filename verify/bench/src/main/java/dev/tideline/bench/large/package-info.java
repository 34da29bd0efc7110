/** The large set-up: {@code ./tideline bench large}. Its rows are listed in {@link dev.tideline.bench.large.LargeTarget}. */
package dev.tideline.bench.large;
