/** A running query on its gateway: its stages, their passes, and the inputs that they wait for. */
package dev.tideline.dataflow.gateway;
