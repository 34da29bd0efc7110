/** Aggregates as lift, merge and finalize, and the laws that say how their states may be combined. */
package dev.tideline.algebra;
