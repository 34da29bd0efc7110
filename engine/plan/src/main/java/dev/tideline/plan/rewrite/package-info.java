/** Rewrites of a logical plan that keep its rows and make it cheaper. */
package dev.tideline.plan.rewrite;
