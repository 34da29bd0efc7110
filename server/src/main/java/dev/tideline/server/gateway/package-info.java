/** Takes a client's statements through access control, planning and commit. */
package dev.tideline.server.gateway;
