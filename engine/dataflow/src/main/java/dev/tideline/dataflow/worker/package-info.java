/** Runs other nodes' splits through their fragments of a plan. */
package dev.tideline.dataflow.worker;
