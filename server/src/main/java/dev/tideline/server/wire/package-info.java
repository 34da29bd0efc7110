/** The PostgreSQL protocol. */
package dev.tideline.server.wire;
