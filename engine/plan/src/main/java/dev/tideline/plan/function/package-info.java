/** What is declared of a scalar function, and the functions that have plain Java bodies, in a file for each family. */
package dev.tideline.plan.function;
