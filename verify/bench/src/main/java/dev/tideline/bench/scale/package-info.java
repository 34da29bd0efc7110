/** The loaders, the driver and the report for many machines. */
package dev.tideline.bench.scale;
