/** Types, vectors, batches and memory budgets: what every other module is built from. */
package dev.tideline.columns;
