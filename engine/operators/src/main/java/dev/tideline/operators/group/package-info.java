/** GROUP BY and DISTINCT. */
package dev.tideline.operators.group;
