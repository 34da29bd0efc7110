package dev.tideline.drill.faults;

/** What the drill can do to a cluster on its own machine. Never more than two disks are harmed between healings. */
public enum FaultKind {
    /** kill -9 of one or two nodes. */
    CRASH,
    /** One or two nodes are stopped, for up to 45 seconds. */
    PAUSE,
    /** One or two nodes run for 5 ms in every 100. */
    SLOW,
    /** One or two nodes come back with nothing. */
    EMPTY_DISK,
    /** One or two nodes come back with what they had some seconds earlier. */
    OLD_DISK,
    /** Bytes are inverted in any files of one or two nodes, which may then restart. */
    FLIPPED_BYTES,
    /** One or two nodes are asked to stop, as for an upgrade. */
    STOP,
    /** All three holders of a partition are stopped. */
    BLACKOUT,
    /** One holder of a partition stalls under writes and is killed. At that moment the other two lose their disks. */
    AMBUSH,
    /** Any three nodes stall or crash, again and again, with no time to recover in between. Their disks are unharmed. */
    FLURRY,
    /** kill -9 of every node at once. */
    RESTART_ALL,
    /** Two nodes are lost, and the rest must heal without them. Empty machines take their places if the drill goes on. */
    LOSE_TWO,
    /** A node is added and another drained, and two crash while data moves. The drained one is then destroyed. */
    RESHAPE,
    /** Two voters miss some writes, and all nodes are killed. Of the three that hold them, one returns old, one empty and one late. */
    LATE_HOLDER,
    /**
     * Four voters are replaced, with nodes added if there are not nine, and two of those four are wiped. Then all nodes are
     * killed. The first five voters return, the fifth with its disk from their time, and the others are late.
     */
    FORMER_VOTERS,
    /** The power fails on every node at once, and each voter's log ends in a batch of which only some pages were written. */
    TORN_WRITES,
    /** All nodes restart, two of the first five with their folders from an earlier cluster at the same addresses. */
    FOREIGN_DISKS,
    /** A gateway is paused in the middle of a COMMIT, while each of the other nodes in turn loses its disk and is refilled. */
    PAUSED_COMMITTER,
    /** A node loses its links to three others, and keeps the rest. */
    CUT_LINKS,
    /** A node's messages of over 1,400 bytes are lost both ways, and smaller ones pass. */
    LOST_PACKETS,
    /** Three voters stand still for a moment, twice. Then the leader and another voter are stopped. */
    HICCUPS,
    /** The leader and another voter run for 5 ms in every 100, and must lose the lead. */
    SLOW_LEADER,
    /** One voter is stopped, and the leader loses its links to all but one of the others. */
    HALF_CUT_LEADER,
    /** A node hears nothing and is not heard, though it runs on. */
    CUT_OFF
}
