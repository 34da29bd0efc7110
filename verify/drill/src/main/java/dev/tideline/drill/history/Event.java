package dev.tideline.drill.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tideline.drill.model.BlockScript;
import dev.tideline.drill.model.Claims;
import dev.tideline.drill.model.Load;
import dev.tideline.drill.model.ModelQuery;
import dev.tideline.drill.model.TrackingFeed;
import java.util.List;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
    @Type(Event.Write.class),
    @Type(Event.Block.class),
    @Type(Event.Read.class),
    @Type(Event.Correction.class),
    @Type(Event.Recount.class),
    @Type(Event.Upsert.class),
    @Type(Event.FeedRead.class),
    @Type(Event.BrokerDeath.class),
    @Type(Event.Drop.class),
    @Type(Event.Copies.class),
    @Type(Event.Fault.class),
    @Type(Event.Audit.class),
    @Type(Event.Inspection.class)
})
public sealed interface Event {
    /** One attempt at a write. A spoiled write ends in a row that the table must refuse. */
    record Write(Call call, Load load, boolean withLoadId, boolean spoiled) implements Event {}

    /**
     * One attempt at a transaction block. The call succeeded if the script ran to its end, whichever that is.
     *
     * @param commitSentAt null unless a COMMIT that could succeed was sent
     * @param censuses those that were answered inside the block: one before its writes, and one after
     */
    record Block(Call call, BlockScript script, Long commitSentAt, List<List<String>> censuses) implements Event {
        public boolean showsItSaved() {
            return commitSentAt != null && (call.succeeded() || call.ended(Call.ID_IS_SAVED));
        }
    }

    /** A query, or all that a subscription had given by some commit. The settings of that end in its statement. */
    record Read(Call call, ModelQuery query, String settings, Answer answer) implements Event {
        public boolean subscribes() {
            return settings.contains("SUBSCRIBE");
        }

        public boolean resumes() {
            return settings.contains(", AFTER ");
        }
    }

    /** One attempt at a step of an owner's {@link Claims}, counting from 1. */
    record Correction(Call call, int owner, int step) implements Event {
        public boolean showsItSaved() {
            return call.succeeded() || call.ended(Call.ID_IS_SAVED);
        }
    }

    /** All the rows of an owner. */
    record Recount(Call call, int owner, List<String> rows) implements Event {}

    /** One attempt to add one to some of the {@link TrackingFeed}'s tallies. It is never repeated. */
    record Upsert(Call call) implements Event {}

    /**
     * The answer to {@link TrackingFeed#QUERY}.
     *
     * @param sent no partition had been sent more messages by its end
     * @param isLast whether the source has had time to take them all
     */
    record FeedRead(Call call, List<List<Long>> rows, long sent, boolean isLast) implements Event {}

    /** Until it had caught up again. */
    record BrokerDeath(long start, long back) implements Event {}

    record Drop(Call call, String table) implements Event {}

    /** What system.replicas said straight after an acknowledgement. */
    record Copies(Call call, int segmentsShortOfThree) implements Event {}

    /**
     * The nodes suffered from {@code start} until {@code lifted}. The cluster was whole again at {@code settled}.
     *
     * @param demand what the cluster had to do in the meantime
     * @param trouble why it never became whole, or empty
     */
    record Fault(String kind, List<Integer> nodes, Demand demand, long start, long lifted, long settled, String trouble)
            implements Event {}

    /** The faults and the load are over, and healing has been waited for. A census of everything follows. */
    record Audit(long start, String trouble) implements Event {}

    /**
     * What the disks held in the end, after some files had been damaged with no query to notice.
     *
     * @param unsound the segments that lack three equal files
     * @param leftOver the files that no table lists
     */
    record Inspection(int filesDamaged, List<String> unsound, List<String> leftOver) implements Event {}

    enum Demand {
        /** At most two nodes are affected, so reading and writing go on. */
        SERVE,
        /** A partition has no replica left but the catalog has a quorum, so queries fail and name the partition. */
        NAME_THE_PARTITION,
        /** Too much is down to promise service. */
        STAY_CORRECT
    }
}
