/** The web console. */
package dev.tideline.server.console;
