/** A subscription's operators, which stay on its gateway from commit to commit. */
package dev.tideline.operators.standing;
