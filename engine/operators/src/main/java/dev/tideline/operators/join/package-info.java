/** Hash joins of every kind, and set operations. */
package dev.tideline.operators.join;
