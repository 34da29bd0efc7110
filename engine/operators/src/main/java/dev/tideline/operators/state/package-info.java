/** Growing arrays, and an operator's share of a memory budget. */
package dev.tideline.operators.state;
