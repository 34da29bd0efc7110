/** The freight mix on foreign tables. */
package dev.tideline.bench.lake;
