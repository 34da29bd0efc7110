/** Reads segments, testing pushed-down predicates and runtime filters before it decodes. */
package dev.tideline.operators.scan;
