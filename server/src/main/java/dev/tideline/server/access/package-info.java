/** Logins, passwords and users. */
package dev.tideline.server.access;
