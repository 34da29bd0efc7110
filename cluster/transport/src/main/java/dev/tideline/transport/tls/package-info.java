/** The certificates and handshakes by which nodes trust one another. */
package dev.tideline.transport.tls;
