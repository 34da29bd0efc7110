/** Lists of splits, kept as ranges so that millions cost little. */
package dev.tideline.dataflow.roster;
