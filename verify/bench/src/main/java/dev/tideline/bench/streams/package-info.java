/** How soon subscribers get their rows, and what a fresh materialized view gains and costs. */
package dev.tideline.bench.streams;
