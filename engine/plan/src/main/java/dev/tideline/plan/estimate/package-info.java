/** What statistics prove about a plan, and what they only suggest. */
package dev.tideline.plan.estimate;
