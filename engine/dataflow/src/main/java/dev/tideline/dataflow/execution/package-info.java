/** Turns a physical plan into operators on the gateway and stages on workers, and starts over if it must. */
package dev.tideline.dataflow.execution;
