/** Evaluates scalar expressions, a batch at a time. */
package dev.tideline.operators.expression;
