/** The other engines that the benchmark compares with. */
package dev.tideline.bench.peers;
