/** Runs physical plans on the cluster. Start at {@link dev.tideline.dataflow.Engine}. */
package dev.tideline.dataflow;
