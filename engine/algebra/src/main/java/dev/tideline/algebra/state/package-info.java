/** Each aggregate's states for many groups, in primitive arrays. */
package dev.tideline.algebra.state;
