/** The logical plan: what a query means. */
package dev.tideline.plan;
