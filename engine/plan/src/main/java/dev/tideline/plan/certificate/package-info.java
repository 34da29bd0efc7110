/** The claim, for each step, of when its rows may leave. */
package dev.tideline.plan.certificate;
