/** Reference answers, and the digests by which results are compared with them. */
package dev.tideline.bench.check;
