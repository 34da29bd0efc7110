package dev.tideline.server.handover;

/** A statement that this node runs for a gateway. */
sealed interface Guest permits GuestRun, GuestSession {
    int TICKS_WITHOUT_GATEWAY = 20;

    int gateway();

    /** On a thread of its own. Any thread may call the rest. */
    void run();

    /** The gateway still wants it, and takes so many bytes in all. */
    void allow(long bytes);

    /** It ends without a word. A gateway that still wants it finds it lost, and does not take that for a cancel. */
    void stop();

    /** Call once a second. */
    void tick();
}
