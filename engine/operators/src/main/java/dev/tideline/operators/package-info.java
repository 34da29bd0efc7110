/** The steps that work on rows, on the gateway and on workers alike. Start at {@link dev.tideline.operators.Operators}. */
package dev.tideline.operators;
