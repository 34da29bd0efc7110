/** The physical plan: operations, the distributions that they need and give, and exchanges. */
package dev.tideline.plan.physical;
