/** Runs the cluster's sources: which node reads each, and how its messages become commits. */
package dev.tideline.server.source;
