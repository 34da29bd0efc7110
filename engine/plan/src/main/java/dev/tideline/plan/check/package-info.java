/** Verifies a certificate, sharing none of the certifier's reasoning. */
package dev.tideline.plan.check;
