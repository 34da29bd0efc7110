package dev.tideline.server.system;

/** A node is known by its SQL port. Its other ports lie at fixed distances from that one. */
public final class Ports {
    public static final int HTTP_OFFSET = 1;
    public static final int TRANSPORT_OFFSET = 2;

    private Ports() {}
}
