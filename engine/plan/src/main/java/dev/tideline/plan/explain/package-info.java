/** EXPLAIN's text and JSON. */
package dev.tideline.plan.explain;
