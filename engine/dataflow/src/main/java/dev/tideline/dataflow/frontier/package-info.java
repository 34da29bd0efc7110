/**
 * Which rows can still arrive here? A {@link dev.tideline.dataflow.frontier.Frontier} answers that for each edge of a
 * running plan, and each step that holds rows back has one rule that turns it into a condition on those rows.
 */
package dev.tideline.dataflow.frontier;
