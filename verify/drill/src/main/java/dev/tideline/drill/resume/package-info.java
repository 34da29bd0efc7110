/** Kills the gateway, the coordinator and the workers of reads after each batch of their rows. */
package dev.tideline.drill.resume;
