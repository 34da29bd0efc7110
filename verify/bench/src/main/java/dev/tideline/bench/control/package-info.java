/** Measurements of the catalog and of membership at large sizes. */
package dev.tideline.bench.control;
