/** The working day: a crowd of analysts on every node, events arriving, and nodes that slow down or die. */
package dev.tideline.bench.day;
