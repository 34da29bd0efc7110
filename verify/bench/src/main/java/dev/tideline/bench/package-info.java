/** The benchmark's and the demo's commands. */
package dev.tideline.bench;
