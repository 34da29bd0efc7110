/** Admission control for large queries. */
package dev.tideline.server.queue;
