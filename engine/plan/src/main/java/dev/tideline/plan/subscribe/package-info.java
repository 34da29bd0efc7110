/** Which queries can go on past their snapshot, and the plans that give the rows which later commits add. */
package dev.tideline.plan.subscribe;
