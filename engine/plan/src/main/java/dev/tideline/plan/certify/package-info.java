/** The rules by which a step streams or waits. */
package dev.tideline.plan.certify;
