/** One class for each part of the table of targets. */
package dev.tideline.bench.targets;
