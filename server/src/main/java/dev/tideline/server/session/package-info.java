/** One client's settings, cursors and transaction blocks. */
package dev.tideline.server.session;
