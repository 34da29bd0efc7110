/** Z3, and the child process that proves an analyst's aggregate. */
package dev.tideline.solver;
