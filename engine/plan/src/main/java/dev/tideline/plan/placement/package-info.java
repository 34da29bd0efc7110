/** The physical planner, which decides where each step runs. */
package dev.tideline.plan.placement;
