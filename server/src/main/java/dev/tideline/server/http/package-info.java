/** The HTTP port: health, readiness, metrics and the console. */
package dev.tideline.server.http;
